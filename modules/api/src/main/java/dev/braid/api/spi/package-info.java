/** Joins the API to its implementation. Applications do not use this package. */
@NullMarked
package dev.braid.api.spi;

import org.jspecify.annotations.NullMarked;
