package dev.braid.server;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.net.Preload;
import dev.braid.protocol.Invariant;
import dev.braid.server.disk.FileDisk;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a node's classes, and resolves their references to other classes. HotSpot compiles a {@code
 * new} that has never run as a trap, which throws the whole method away; and a node's rare branches
 * all first run at its busiest moment. No public interface does this.
 */
final class ClassLinker {
  private static final Logger LOG = LoggerFactory.getLogger(ClassLinker.class);
  private static final List<Class<?>> PACKAGES =
      List.of(Invariant.class, Preload.class, LogSettings.class, Tuning.class, FileDisk.class);

  private ClassLinker() {}

  static void linkAll(Runnable betweenSteps) throws ReflectiveOperationException {
    List<Class<?>> classes = new ArrayList<>();
    for (Class<?> member : PACKAGES) {
      betweenSteps.run();
      classes.addAll(Preload.packagesOf(member));
    }
    betweenSteps.run();
    classes.stream().filter(Class::isRecord).forEach(ClassLinker::prepareConstructors);
    try {
      resolve(classes);
    } catch (InaccessibleObjectException closed) {
      LOG.warn(
          "the JVM lacks flags of node.options, so the first sale will be slower: {}",
          closed.getMessage());
    }
  }

  private static void resolve(List<Class<?>> classes) throws ReflectiveOperationException {
    Method poolOf = Class.class.getDeclaredMethod("getConstantPool");
    Method size = poolOf.getReturnType().getMethod("getSize");
    Method tagAt = poolOf.getReturnType().getMethod("getTagAt", int.class);
    Method classAt = poolOf.getReturnType().getMethod("getClassAt", int.class);
    AccessibleObject.setAccessible(new Method[] {poolOf, size, tagAt, classAt}, true);
    for (Class<?> type : classes) {
      Object pool = poolOf.invoke(type);
      for (int i = (int) size.invoke(pool) - 1; i > 0; i--) {
        try {
          if (tagAt.invoke(pool, i).toString().equals("CLASS")) {
            classAt.invoke(pool, i);
          }
        } catch (InvocationTargetException unusable) {
          // Such as an outer class that is only named, and may not be used from here.
        }
      }
    }
  }

  /** The codec makes records by reflection, which spins classes for the first of each shape. */
  private static void prepareConstructors(Class<?> record) {
    for (Constructor<?> constructor : record.getConstructors()) {
      try {
        constructor.newInstance(new Object[constructor.getParameterCount() + 1]);
      } catch (ReflectiveOperationException | IllegalArgumentException expected) {
        // It is prepared before its arguments are counted.
      }
    }
  }
}
