package no.flette.cli.api;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import no.flette.cli.api.ApiMessages.Failure;

/** Serves the files of the web page from the class path. They hold no data, so need no token. */
final class PageAssets {
  private static final Pattern FILE_NAME = Pattern.compile("/[a-z-]+\\.(html|js|css|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  private PageAssets() {}

  static void sendAsset(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    Matcher name = FILE_NAME.matcher(path.equals("/") ? "/index.html" : path);
    try (InputStream asset =
        exchange.getRequestMethod().equals("GET") && name.matches()
            ? PageAssets.class.getResourceAsStream("/web" + name.group())
            : null) {
      if (asset == null) {
        new ApiRequest(exchange)
            .sendResponse(HttpURLConnection.HTTP_NOT_FOUND, new Failure("no such file: " + path));
        return;
      }
      exchange.getResponseHeaders().set("Content-Type", CONTENT_TYPES.get(name.group(1)));
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
      asset.transferTo(exchange.getResponseBody());
    }
  }
}
