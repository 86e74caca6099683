package dev.braid.cli.command;

import dev.braid.server.security.Authority;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
      names = "--renew",
      description =
          "Replaces every certificate and key in the folder. Running nodes and clients take them.")
  boolean renew;

  @Mixin Output output;

  @Override
  public void run() {
    List<String> lines = rules.stream().map(rule -> "allow " + rule).toList();
    Authority.checkRules(lines);
    Authority authority = Authority.in(folder);
    authority.checkNew(nodes.keySet(), Stream.concat(clients.stream(), tokens.stream()).toList());
    List<Path> made = new ArrayList<>(List.of(authority.client(Authority.ADMIN)));
    made.addAll(renew ? authority.renew() : List.of());
    nodes.forEach((id, hosts) -> made.add(authority.node(id, List.of(hosts.split(",", -1)))));
    clients.forEach(name -> made.add(authority.client(name)));
    tokens.forEach(name -> made.add(authority.token(name)));
    lines.forEach(authority::addRule);
    List<String> folders = made.stream().distinct().map(Path::toString).toList();
    output.print(
        new Made(authority.rules().toString(), folders),
        "Give each its folder, as --credentials:\n  %s\nGive every node the rules, as --access:\n  %s"
            .formatted(String.join("\n  ", folders), authority.rules()));
  }
}
