/** The JSON behind the console's page. */
@NullMarked
package dev.braid.console.api;

import org.jspecify.annotations.NullMarked;
