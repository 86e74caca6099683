package dev.braid.cli.command;

import dev.braid.server.security.Authority;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "credentials",
    description = {
      "Makes a development authority, a file of rules, and credentials for nodes and clients.",
      "Run it again to add more. Secrets are written to files, and never shown."
    },
    footer = {
      "",
      "Try:",
      "  braid credentials --node 1=10.0.1.1 --node 2=10.0.2.1 --node 3=10.0.3.1 \\",
      "      --token checkout --allow 'checkout produce payments'"
    })
final class CredentialsCommand implements Runnable {
  record Made(String rules, List<String> folders) {}

  @Option(
      names = "--dir",
      paramLabel = "FOLDER",
      description = "Where they are kept. Default: with the local cluster, in credentials/")
  Path folder = Latest.folder().resolve("credentials");

  @Option(
      names = "--node",
      paramLabel = "ID=HOST,...",
      description = "A node's certificate, for the hosts at which it is dialled.")
  Map<Integer, String> nodes = new LinkedHashMap<>();

  @Option(names = "--client", paramLabel = "NAME", description = "A client's certificate.")
  List<String> clients = new ArrayList<>();

  @Option(names = "--token", paramLabel = "NAME", description = "A client's token.")
  List<String> tokens = new ArrayList<>();

  @Option(
      names = "--allow",
      paramLabel = "RULE",
      description = "A rule, such as 'ledger consume payments* group ledger'.")
  List<String> rules = new ArrayList<>();

  @Option(
      names = "--rotate",
      paramLabel = "NAME",
      description =
          "A new token or certificate for a client, or for node-ID. The old one stays valid.")
  List<String> rotated = new ArrayList<>();

  @Option(
      names = "--retire",
      paramLabel = "NAME",
      description = "Ends a rotation: removes a client's earlier tokens from the rules.")
  List<String> retired = new ArrayList<>();

  @Option(
      names = "--quota",
      paramLabel = "QUOTA",
      description = "A quota, such as 'checkout produce-rate 200MiB'. See 'braid quotas'.")
  List<String> quotas = new ArrayList<>();

  @Mixin Output output;

  @Override
  public void run() {
    rules.forEach(rule -> Authority.checkRule("allow " + rule));
    Authority authority = Authority.in(folder);
    checkNames(authority);
    List<Path> made = new ArrayList<>(List.of(authority.client(Authority.ADMIN)));
    nodes.forEach((id, hosts) -> made.add(authority.node(id, List.of(hosts.split(",", -1)))));
    clients.forEach(name -> made.add(authority.client(name)));
    tokens.forEach(name -> made.add(authority.token(name)));
    rules.forEach(rule -> authority.addRule("allow " + rule));
    rotated.forEach(name -> made.add(authority.rotate(name)));
    retired.forEach(authority::retireOldTokens);
    quotas.forEach(quota -> authority.addRule("quota " + quota));
    List<String> folders = made.stream().distinct().map(Path::toString).toList();
    output.print(
        new Made(authority.rules().toString(), folders),
        "Give each its folder, as --credentials:\n  %s\nGive every node the rules, as --access:\n  %s"
            .formatted(String.join("\n  ", folders), authority.rules()));
  }

  /** Runs before anything is issued, so that a command with a mistake changes nothing. */
  private void checkNames(Authority authority) {
    List<String> fresh = new ArrayList<>(clients);
    fresh.addAll(tokens);
    fresh.forEach(Authority::checked);
    nodes.keySet().forEach(id -> fresh.add("node-" + id));
    for (String name : fresh) {
      require(
          !authority.hasIssued(name),
          name + " already has credentials; --rotate " + name + " replaces them");
      require(Collections.frequency(fresh, name) == 1, name + " is named twice");
    }
    rotated.forEach(
        name -> require(authority.hasIssued(name), name + " has no credentials to rotate"));
    for (String name : retired) {
      require(
          authority.hasToken(name),
          name + " has no token; a certificate is valid until it expires");
      require(
          !rotated.contains(name),
          "retire the old token once " + name + " has the new one, not at once");
    }
  }

  private static void require(boolean condition, String complaint) {
    if (!condition) {
      throw new IllegalArgumentException(complaint + ". Nothing was changed.");
    }
  }
}
