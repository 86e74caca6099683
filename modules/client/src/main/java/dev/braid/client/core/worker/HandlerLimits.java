package dev.braid.client.core.worker;

/**
 * What a worker may ask of its handler and its heap.
 *
 * @param batch the most messages in one call
 * @param concurrency the most calls under way
 * @param timeoutNanos how long a call keeps its slices from other workers
 * @param bufferBytes the most that its pages and unfinished messages hold together
 */
public record HandlerLimits(int batch, int concurrency, long timeoutNanos, int bufferBytes) {}
