package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Credentials as a user makes and gives them, from the release archive. */
class CredentialsIT {
  private static final String MADE = ".braid/cluster/credentials/";

  private Release braid;

  @BeforeEach
  void unpack(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    braid = new Release(folder);
  }

  @AfterEach
  void stop() {
    braid.run("cluster down", "");
  }

  @Test
  void laterCommandsFollowAClusterThatIsKeptElsewhere() {
    braid.text("cluster up --nodes 1 --secure --dir elsewhere --port " + Ports.reserve());
    try {
      assertThat(braid.text("credentials --token shop")).contains("elsewhere/credentials/shop");
      assertThat(braid.text("cluster down")).contains("Stopped the cluster in elsewhere");
    } finally {
      braid.run("cluster down --dir elsewhere", "");
    }
  }

  @Test
  void oneCommandMakesCredentialsThatAClusterHonours() throws IOException {
    String shown = braid.text("credentials --token shop");
    Path tokenFile = braid.folder.resolve(MADE + "shop/token");
    assertThat(shown).doesNotContain(Files.readString(tokenFile).strip());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(tokenFile)))
        .isEqualTo("rw-------");
    ProcessBuilder allow = braid.command("credentials --allow");
    allow.command().add("shop produce pay");
    assertThat(allow.start().onExit().join().exitValue()).isZero();

    String seeds =
        " --seeds "
            + braid
                .json("cluster up --nodes 1 --secure --port " + Ports.reserve())
                .get("seeds")
                .asText();
    String shop = " --timeout 60s --credentials " + MADE + "shop";
    braid.text("topic create pay --timeout 60s");
    braid.succeed("produce pay --key k" + shop, "hello\n");
    assertThat(braid.text("consume pay --group g --count 1")).isEqualTo("hello\n");
    assertThat(braid.fail(1, "consume pay --group g" + shop, "")).contains("shop may not consume");
    assertThat(braid.fail(1, "topic list" + seeds, "")).contains("needs TLS");
    braid.text("credentials --dir other");
    assertThat(braid.fail(1, "topic list --credentials other/admin", ""))
        .contains("TLS with")
        .doesNotContain("timed out", "cluster up");
  }

  @Test
  void aCredentialThatIsAskedForAgainIsRenewedOrRefused() throws IOException {
    braid.text("credentials --token shop --client till --node 1=127.0.0.1");
    for (String again : List.of("--token shop", "--client till", "--node 1=127.0.0.2")) {
      assertThat(braid.fail(1, "credentials --token other " + again, "")).contains("To renew");
    }
    assertThat(braid.folder.resolve(MADE + "other")).doesNotExist();

    Path token = braid.folder.resolve(MADE + "shop/token");
    String old = Files.readString(token);
    Files.move(token.getParent(), braid.folder.resolve("removed"));
    braid.text("credentials --token shop");
    assertThat(Files.readString(token)).isNotEqualTo(old);
  }

  @Test
  void rulesWithNoAuthorityBesideThemAreLeftAlone() throws IOException {
    Path rules = Files.createDirectory(braid.folder.resolve("etc")).resolve("access.rules");
    Files.writeString(rules, "allow oncall administer *\n");
    braid.fail(1, "credentials --dir etc", "");
    assertThat(rules).hasContent("allow oncall administer *");
  }

  @Test
  void oneBadRuleAppliesNone() throws IOException {
    braid.text("credentials");
    ProcessBuilder allow = braid.command("credentials --token shop");
    allow.command().addAll(List.of("--allow", "shop produce pay", "--allow", "shop eat pay"));
    assertThat(allow.start().onExit().join().exitValue()).isOne();
    assertThat(braid.folder.resolve(MADE + "access.rules")).content().doesNotContain("shop");
  }

  @Test
  void aNodeDoesNotFaceTheNetworkByAccident() throws Exception {
    String open = "server --listen 0.0.0.0:7399 --advertised 127.0.0.1:7399";
    assertThat(braid.fail(2, open, "")).contains("--insecure");
    braid.text("credentials --node 1=127.0.0.1");
    String own = open + " --credentials " + MADE + "node-1";
    assertThat(braid.fail(2, own, "")).contains("'access'");
    assertThat(braid.fail(2, own + " --id 2 --access " + MADE + "access.rules", ""))
        .contains("must be braid-node-2");
    Files.writeString(braid.folder.resolve("bad.rules"), "token shop braid_pasted_by_mistake\n");
    assertThat(braid.fail(2, own + " --access bad.rules", ""))
        .contains("line 1")
        .doesNotContain("pasted");

    Path log = braid.folder.resolve("node.log");
    Process node = braid.command(open + " --insecure").redirectError(log.toFile()).start();
    try {
      Wait.until(() -> assertThat(log).content().contains("is insecure", "is ready"));
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
