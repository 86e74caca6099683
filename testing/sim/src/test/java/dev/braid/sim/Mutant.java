package dev.braid.sim;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.net.URL;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.function.Consumer;

/** A second copy of every class, with bugs planted in it. The product has no switch for them. */
public final class Mutant extends ClassLoader {
  public static final Consumer<CodeBuilder> YES = code -> code.iconst_1().ireturn();
  public static final Consumer<CodeBuilder> NO = code -> code.iconst_0().ireturn();
  static final Consumer<CodeBuilder> RUN_FIRST_ARGUMENT =
      code ->
          code.aload(1)
              .invokeinterface(ClassDesc.of("java.lang.Runnable"), "run", ConstantDescs.MTD_void)
              .return_();

  private record Bug(String type, String method, CodeTransform change) {}

  private static final ClassLoader SOUND = Mutant.class.getClassLoader();

  private final List<Bug> bugs = new ArrayList<>();

  public Mutant() {
    super(ClassLoader.getPlatformClassLoader());
  }

  /** Gives a method another body. The type is named from {@code dev.braid} on. */
  public Mutant replace(String type, String method, Consumer<CodeBuilder> body) {
    return change(type, method, startingWith(body, (_, _) -> {}));
  }

  /** Makes a method run this code before its own. */
  public Mutant prepend(String type, String method, Consumer<CodeBuilder> first) {
    return change(type, method, startingWith(first, CodeTransform.ACCEPT_ALL));
  }

  public Mutant change(String type, String method, CodeTransform change) {
    bugs.add(new Bug("dev.braid." + type, method, change));
    return this;
  }

  private static CodeTransform startingWith(Consumer<CodeBuilder> first, CodeTransform rest) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        first.accept(code);
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        rest.accept(code, element);
      }
    };
  }

  /** An instance of this copy's version of a class, as an interface of the JDK's. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <T> T create(Class<?> type) throws ReflectiveOperationException {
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
        .transformClass(model, ClassTransform.transformingMethodBodies(target::equals, bug.change));
  }

  @Override
  protected Enumeration<URL> findResources(String name) throws IOException {
    return SOUND.getResources(name);
  }
}
