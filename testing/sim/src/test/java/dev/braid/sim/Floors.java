package dev.braid.sim;

import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.FieldInstruction;

/** The bug that a producer's floor is there to prevent. */
public final class Floors {
  private Floors() {}

  /** Confirmed rows go, and nothing stands for them. */
  public static Mutant ignored() {
    CodeTransform noFloor =
        (code, element) -> {
          if (element instanceof FieldInstruction read && read.name().equalsString("floor")) {
            code.pop().lconst_0();
          } else {
            code.with(element);
          }
        };
    return new Mutant().change("broker.lane.ProducerRows", "next", noFloor);
  }
}
