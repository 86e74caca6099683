package dev.braid.console;

import dev.braid.console.http.Response;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** The page's files, from the class path. */
final class Assets {
  private static final String D3 = "/META-INF/resources/webjars/d3/7.9.2/dist/d3.min.js";
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");

  private Assets() {}

  static Response at(String path) {
    String name = path.equals("/") ? "/index.html" : path;
    boolean isPlain = name.matches("/[a-z0-9]+\\.(html|css|js|svg)");
    String resource = name.equals("/d3.js") ? D3 : "page" + name;
    try (InputStream file = isPlain ? Assets.class.getResourceAsStream(resource) : null) {
      return file == null
          ? Response.text(404, "there is nothing here")
          : new Response(
              200, TYPES.get(name.substring(name.indexOf('.') + 1)), file.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
