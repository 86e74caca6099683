package dev.braid.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The {@link Format} that added a record's component, a union's member or an enum's constant.
 *
 * <p>In an earlier format such a component reads as zero, false, empty or the first constant. A
 * codec refuses to write any other value of it there, and to read or write such a member or
 * constant. Only a reply differs: see {@link StandIn}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();
}
