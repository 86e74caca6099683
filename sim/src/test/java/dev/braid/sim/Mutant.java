package dev.braid.sim;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.net.URL;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.function.Consumer;

/** A second copy of every class, with bugs planted in it. The product has no switch for them. */
final class Mutant extends ClassLoader {
  private record Bug(String type, String method, Consumer<CodeBuilder> body) {}

  private static final ClassLoader SOUND = Mutant.class.getClassLoader();

  private final List<Bug> bugs = new ArrayList<>();

  Mutant() {
    super(ClassLoader.getPlatformClassLoader());
  }

  /** Gives a method another body. The type is named from {@code dev.braid} on. */
  Mutant replace(String type, String method, Consumer<CodeBuilder> body) {
    bugs.add(new Bug("dev.braid." + type, method, body));
    return this;
  }

  /** An instance of this copy's version of a class, as an interface of the JDK's. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <T> T create(Class<?> type) throws ReflectiveOperationException {
    return (T) loadClass(type.getName()).getConstructor().newInstance();
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = SOUND.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      for (Bug bug : bugs) {
        bytes = bug.type.equals(name) ? plant(bug, bytes) : bytes;
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] plant(Bug bug, byte[] bytes) {
    var model = ClassFile.of().parse(bytes);
    MethodModel target =
        model.methods().stream()
            .filter(method -> method.methodName().equalsString(bug.method))
            .findFirst()
            .orElseThrow(() -> new AssertionError(bug.type + " has no " + bug.method));
    return ClassFile.of()
        .transformClass(
            model,
            ClassTransform.transformingMethods(
                target::equals,
                (method, element) -> {
                  if (element instanceof CodeModel) {
                    method.withCode(bug.body);
                  } else {
                    method.with(element);
                  }
                }));
  }

  @Override
  protected Enumeration<URL> findResources(String name) throws IOException {
    return SOUND.getResources(name);
  }
}
