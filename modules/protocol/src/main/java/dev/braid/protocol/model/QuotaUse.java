package dev.braid.protocol.model;

/** How much a principal uses of one resource, in the whole cluster, beside its quota. */
public record QuotaUse(String principal, String resource, long used, long limit) {}
