package no.flette.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import no.flette.cli.api.ApiMessages.Failure;
import no.flette.cli.home.DaemonInfo.ApiEndpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves JSON over HTTP on a random loopback port to clients that present a random token. */
public final class LocalApiServer implements Closeable {
  static final String HOST = "127.0.0.1";
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalApiServer.class);
  private static final int TOKEN_BYTES = 32;
  private static final int MAX_CONCURRENT_REQUESTS = 1024;

  /** Answers a request on its own thread. An IOException is a refusal that the client sees. */
  public interface Handler {
    Object handle(ApiRequest request) throws IOException;
  }

  private final HttpServer server;
  private final String token;
  private final Map<String, Handler> handlersByRoute;
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);

  private LocalApiServer(HttpServer server, String token, Map<String, Handler> handlersByRoute) {
    this.server = server;
    this.token = token;
    this.handlersByRoute = handlersByRoute;
  }

  /** Starts serving. A route is a method and a path below the API prefix: {@code GET status}. */
  public static LocalApiServer start(Map<String, Handler> handlersByRoute) throws IOException {
    // Headers and body are separate writes, which Nagle's algorithm would delay by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    byte[] token = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(token);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), MAX_CONCURRENT_REQUESTS);
    LocalApiServer api =
        new LocalApiServer(server, HexFormat.of().formatHex(token), handlersByRoute);
    server.createContext(ApiMessages.PATH_PREFIX, api::handleExchange);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return api;
  }

  public ApiEndpoint getEndpoint() {
    return new ApiEndpoint(server.getAddress().getPort(), token);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      ApiRequest request = new ApiRequest(exchange);
      String route =
          exchange.getRequestMethod()
              + " "
              + exchange.getRequestURI().getPath().substring(ApiMessages.PATH_PREFIX.length());
      Handler handler = handlersByRoute.get(route);
      if (!isAuthorized(exchange)) {
        request.sendResponse(
            HttpURLConnection.HTTP_FORBIDDEN, new Failure("the bearer token is missing or wrong"));
      } else if (handler == null) {
        request.sendResponse(
            HttpURLConnection.HTTP_NOT_FOUND, new Failure("unknown route '%s'".formatted(route)));
      } else if (!requestPermits.tryAcquire()) {
        request.sendResponse(
            HttpURLConnection.HTTP_UNAVAILABLE,
            new Failure("more than %d concurrent requests".formatted(MAX_CONCURRENT_REQUESTS)));
      } else {
        runHandler(route, handler, request);
      }
    }
  }

  private void runHandler(String route, Handler handler, ApiRequest request) throws IOException {
    try {
      request.sendResponse(HttpURLConnection.HTTP_OK, handler.handle(request));
    } catch (IOException error) {
      request.sendResponse(HttpURLConnection.HTTP_BAD_REQUEST, new Failure(Errors.describe(error)));
    } catch (RuntimeException error) {
      // The HTTP server would discard the stack trace.
      LOGGER.error("request {} failed", route, error);
      request.sendResponse(HttpURLConnection.HTTP_INTERNAL_ERROR, new Failure(error.toString()));
    } finally {
      requestPermits.release();
    }
  }

  private boolean isAuthorized(HttpExchange exchange) {
    String authorization =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    return MessageDigest.isEqual(
        authorization.getBytes(UTF_8), ("Bearer " + token).getBytes(UTF_8));
  }
}
