package dev.braid.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.SubKey;
import org.junit.jupiter.api.Test;

class ParkedRowsTest {
  private static final ParkedSubKey FIRST =
      new ParkedSubKey(7, new SubKey("shop", "order"), ParkedSubKey.State.PARKED, 0, 0, 0, "bad")
          .stamped(100)
          .storedTo(1, 1);

  private final ParkedRows rows = new ParkedRows();

  @Test
  void aParentsRowIsLeftOutOnceItsChildHasIt() {
    rows.add(1, FIRST);
    rows.add(2, FIRST.stamped(200).storedTo(1, 2));

    assertThat(rows.list()).map(ParkedRow::lane).containsExactly(2L);
  }

  @Test
  void aParentThatTookMoreAfterARollbackComesFirst() {
    rows.add(1, FIRST.stamped(300).storedTo(2, 2));
    rows.add(2, FIRST.stamped(200).storedTo(1, 2));

    assertThat(rows.list()).map(ParkedRow::lane).containsExactly(1L, 2L);
  }
}
