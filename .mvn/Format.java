import java.util.spi.ToolProvider;

/** Runs google-java-format over the whole tree, on the JDK that can parse it. See the root pom. */
void main() throws IOException {
  boolean rewrite = Boolean.getBoolean("format");
  List<String> arguments = new ArrayList<>();
  arguments.addAll(rewrite ? List.of("--replace") : List.of("--dry-run", "--set-exit-if-changed"));
  Files.walkFileTree(
      Path.of(""),
      new SimpleFileVisitor<>() {
        @Override
        public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes unused) {
          boolean built =
              folder.endsWith("target") && Files.exists(folder.resolveSibling("pom.xml"));
          boolean ours = !built && !folder.toString().startsWith(".");
          return ours ? FileVisitResult.CONTINUE : FileVisitResult.SKIP_SUBTREE;
        }

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes unused) {
          if (file.toString().endsWith(".java")) {
            arguments.add(file.toString());
          }
          return FileVisitResult.CONTINUE;
        }
      });
  ToolProvider formatter = ToolProvider.findFirst("google-java-format").orElseThrow();
  int status = formatter.run(System.out, System.err, arguments.toArray(String[]::new));
  if (status != 0 && !rewrite) {
    System.err.println("These files are not formatted. Run: mvn -N verify -Dformat");
  }
  System.exit(status);
}
