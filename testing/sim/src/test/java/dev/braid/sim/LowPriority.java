package dev.braid.sim;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.util.function.IntConsumer;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * Lowers the priority of the tests' threads by {@code braid.nice}. Simulations use every core, and
 * give the same result however late they run. The real processes of other modules' tests do not.
 */
public final class LowPriority implements LauncherSessionListener {
  @Override
  public void launcherSessionOpened(LauncherSession session) {
    Linker linker = Linker.nativeLinker();
    MethodHandle nice =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    MethodHandleProxies.asInterfaceInstance(IntConsumer.class, nice)
        .accept(Integer.getInteger("braid.nice", 0));
  }
}
