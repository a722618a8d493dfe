package no.flette.cli.api;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import no.flette.cli.api.ApiMessages.Failure;
import no.flette.cli.api.ApiMessages.LoginLink;
import no.flette.cli.api.ApiMessages.Session;
import no.flette.cli.home.DaemonInfo.ApiEndpoint;
import no.flette.platform.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the web page, and JSON to clients with a random token, on a random loopback port. */
public final class LocalApiServer implements Closeable {
  static final String HOST = "127.0.0.1";
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalApiServer.class);
  private static final String LOGIN_ROUTE = "POST login";
  private static final int MAX_CONCURRENT_REQUESTS = 1024;

  /** Answers a request on its own thread. An IOException is a refusal that the client sees. */
  public interface Handler {
    Object handleRequest(ApiRequest request) throws IOException;
  }

  private final HttpServer server;
  private final Credentials credentials = new Credentials(Credentials.CODE_LIFETIME);
  private final Map<String, Handler> handlersByRoute;
  private final NodeRoutes nodeRoutes = new NodeRoutes();
  private final Semaphore requestPermits = new Semaphore(MAX_CONCURRENT_REQUESTS);

  private LocalApiServer(HttpServer server, Map<String, Handler> handlersByRoute) {
    this.server = server;
    this.handlersByRoute = new HashMap<>();
    nodeRoutes.setHandlers(handlersByRoute);
    for (String route : handlersByRoute.keySet()) {
      this.handlersByRoute.put(route, request -> nodeRoutes.handleRequest(route, request));
    }
    this.handlersByRoute.put("POST login-link", _ -> createLoginLink());
    this.handlersByRoute.put(
        LOGIN_ROUTE, request -> new Session(credentials.redeemCode(request.getParameter("code"))));
  }

  /** Starts serving. A route is a method and a path below the API prefix: {@code GET status}. */
  public static LocalApiServer startServer(Map<String, Handler> handlersByRoute)
      throws IOException {
    // Headers and body are separate writes, which Nagle's algorithm would delay by 40 ms.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), MAX_CONCURRENT_REQUESTS);
    LocalApiServer api = new LocalApiServer(server, handlersByRoute);
    server.createContext("/", api::handleExchange);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return api;
  }

  /** Disconnects the running requests and delays new ones. The port and the token stay valid. */
  public void suspendRoutes() {
    nodeRoutes.removeHandlers();
  }

  /** Continues with the handlers of a restarted node, which has the same routes. */
  public void resumeRoutes(Map<String, Handler> handlers) {
    nodeRoutes.setHandlers(handlers);
  }

  public ApiEndpoint getEndpoint() {
    return new ApiEndpoint(server.getAddress().getPort(), credentials.getToken());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private LoginLink createLoginLink() {
    return new LoginLink(
        "http://%s:%d/#code=%s"
            .formatted(HOST, server.getAddress().getPort(), credentials.createCode()));
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      BrowserPolicy.setResponseHeaders(exchange.getResponseHeaders());
      Optional<String> violation = BrowserPolicy.findHostViolation(exchange);
      if (violation.isPresent()) {
        new ApiRequest(exchange)
            .sendResponse(HttpURLConnection.HTTP_FORBIDDEN, new Failure(violation.get()));
      } else if (exchange.getRequestURI().getPath().startsWith(ApiMessages.PATH_PREFIX)) {
        handleApiRequest(exchange);
      } else {
        PageAssets.sendAsset(exchange);
      }
    }
  }

  private void handleApiRequest(HttpExchange exchange) throws IOException {
    ApiRequest request = new ApiRequest(exchange);
    String route =
        exchange.getRequestMethod()
            + " "
            + exchange.getRequestURI().getPath().substring(ApiMessages.PATH_PREFIX.length());
    Handler handler = handlersByRoute.get(route);
    Optional<String> violation = BrowserPolicy.findOriginViolation(exchange);
    if (violation.isPresent()) {
      request.sendResponse(HttpURLConnection.HTTP_FORBIDDEN, new Failure(violation.get()));
    } else if (!route.equals(LOGIN_ROUTE)
        && !credentials.isAuthorized(exchange.getRequestHeaders().getFirst("Authorization"))) {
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

  private void runHandler(String route, Handler handler, ApiRequest request) throws IOException {
    try {
      request.sendResponse(HttpURLConnection.HTTP_OK, handler.handleRequest(request));
    } catch (InterruptedIOException _) {
      // Closes the channel at its next write, so that a response that has begun is not completed.
      Thread.currentThread().interrupt();
    } catch (IOException error) {
      request.sendResponse(
          HttpURLConnection.HTTP_BAD_REQUEST, new Failure(Errors.describeError(error)));
    } catch (RuntimeException error) {
      // The HTTP server would discard the stack trace.
      LOGGER.error("request {} failed", route, error);
      request.sendResponse(HttpURLConnection.HTTP_INTERNAL_ERROR, new Failure(error.toString()));
    } finally {
      requestPermits.release();
    }
  }
}
