package dev.braid.net;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Loads classes eagerly. The JIT deoptimizes code that was compiled before a class was loaded, so
 * the first rare reply in a traffic spike would send a whole event loop back to the interpreter.
 */
public final class Preload {
  private static final String SUFFIX = ".class";

  private Preload() {}

  /**
   * Loads each class's package and its subpackages. Does nothing unless they are in a plain jar.
   */
  public static List<Class<?>> packagesOf(Class<?>... members) {
    List<Class<?>> loaded = new ArrayList<>();
    for (Class<?> member : members) {
      for (String name : classesBeside(member)) {
        try {
          Class<?> type = Class.forName(name, false, member.getClassLoader());
          initialize(type);
          loaded.add(type);
        } catch (ClassNotFoundException | LinkageError optional) {
          // If the class is ever needed, the failure is reported there.
        }
      }
    }
    return loaded;
  }

  /**
   * Supertypes first: one may be initializing this class on another thread, which would deadlock.
   */
  private static void initialize(Class<?> type) throws ClassNotFoundException {
    if (type.getSuperclass() != null) {
      initialize(type.getSuperclass());
    }
    for (Class<?> parent : type.getInterfaces()) {
      initialize(parent);
    }
    Class.forName(type.getName(), true, type.getClassLoader());
  }

  private static List<String> classesBeside(Class<?> member) {
    CodeSource source = member.getProtectionDomain().getCodeSource();
    if (source == null || source.getLocation() == null) {
      return List.of();
    }
    try (ZipFile jar = new ZipFile(Path.of(source.getLocation().toURI()).toFile())) {
      return jar.stream()
          .map(ZipEntry::getName)
          .filter(file -> file.endsWith(SUFFIX))
          .map(file -> file.substring(0, file.length() - SUFFIX.length()).replace('/', '.'))
          .filter(name -> name.startsWith(member.getPackageName() + "."))
          .toList();
    } catch (IOException | URISyntaxException | RuntimeException notAPlainJar) {
      return List.of();
    }
  }
}
