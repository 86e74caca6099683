/** Serves {@code braid.proto}. Start reading at {@link dev.braid.gateway.grpc.GrpcServer}. */
@NullMarked
package dev.braid.gateway.grpc;

import org.jspecify.annotations.NullMarked;
