package dev.braid.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record that is sent for every message or commit. Its codec is composed of method handles,
 * with no reflection or boxing. The bytes are the same. Each such codec costs some milliseconds at
 * start-up.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Hot {}
