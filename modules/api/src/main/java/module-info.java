/** Braid's public API. Applications require this module, and put the client's jar beside it. */
@SuppressWarnings("module") // The client's module is built after this one.
module dev.braid.api {
  requires static org.jspecify;

  exports dev.braid.api;
  exports dev.braid.api.spi to
      dev.braid.client;

  // The client's codec reads the fields of records.
  opens dev.braid.api to
      dev.braid.client;

  uses dev.braid.api.spi.ClientProvider;
}
