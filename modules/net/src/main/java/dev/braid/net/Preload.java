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
 * Loads classes ahead of need. Code that was compiled while a class was missing is thrown away when
 * it first meets that class: so the first rare reply of a sale would send the whole of a loop back
 * to the interpreter.
 */
public final class Preload {
  private static final String SUFFIX = ".class";

  private Preload() {}

  /** Each one's package, and those below it. Where they are not in a plain jar, nothing happens. */
  public static List<Class<?>> packagesOf(Class<?>... members) {
    List<Class<?>> loaded = new ArrayList<>();
    for (Class<?> member : members) {
      for (String name : classesBeside(member)) {
        try {
          Class<?> type = Class.forName(name, false, member.getClassLoader());
          initialize(type);
          loaded.add(type);
        } catch (ClassNotFoundException | LinkageError optional) {
          // If it is ever needed, it will fail there, where that can be told.
        }
      }
    }
    return loaded;
  }

  /** Supertypes first: one may be making this class on another thread, and each would wait. */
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
