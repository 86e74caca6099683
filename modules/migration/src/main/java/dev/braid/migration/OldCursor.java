package dev.braid.migration;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/** One group's place in one lane, as 6f46935 kept and changed it. */
record OldCursor(int group, boolean released, List<Old.Slice> slices) {
  OldCursor release() {
    return new OldCursor(group, true, slices);
  }

  OldCursor advance(Old.Command.Advance to) {
    List<Old.Slice> next = new ArrayList<>(slices);
    next.replaceAll(
        it ->
            it.grant() == to.grant()
                ? new Old.Slice(it.grant(), it.range(), Math.max(it.offset(), to.offset()), 0)
                : it);
    return new OldCursor(group, released, next);
  }

  OldCursor reslice(Old.Command.Reslice command, LongSupplier grants) {
    int from =
        Collections.indexOfSubList(
            slices.stream().map(Old.Slice::grant).toList(), command.grants());
    List<Old.Slice> next = new ArrayList<>(slices);
    if (from >= 0) {
      List<Old.Slice> replaced = next.subList(from, from + command.grants().size());
      replaced.clear();
      command
          .slices()
          .forEach(
              it -> replaced.add(new Old.Slice(grants.getAsLong(), it.range(), it.offset(), 0)));
    }
    return new OldCursor(group, released, next);
  }
}
