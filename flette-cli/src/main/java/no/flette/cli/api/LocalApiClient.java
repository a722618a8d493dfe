package no.flette.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import no.flette.cli.api.ApiMessages.Failure;
import no.flette.cli.home.DaemonInfo;
import no.flette.cli.home.DaemonInfo.ApiEndpoint;
import no.flette.cli.home.DiskSpace;
import no.flette.cli.home.Home;
import no.flette.cli.home.HomeLock;
import no.flette.cli.home.Json;
import no.flette.cli.home.LastFailure;
import no.flette.cli.home.NodeKind;
import no.flette.platform.Errors;

/**
 * Sends requests to one {@link LocalApiServer}. It uses HttpURLConnection because that loads far
 * fewer classes than HttpClient, and most processes send a single request.
 */
public final class LocalApiClient {
  /** The daemon did not answer. Unlike a refusal, this can pass. */
  public static final class UnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    UnavailableException(String message) {
      super(message);
    }
  }

  private final ApiEndpoint endpoint;

  public LocalApiClient(ApiEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Returns a client of the daemon that is ready in {@code home}. */
  public static LocalApiClient findInHome(Home home) throws IOException {
    Optional<DaemonInfo> daemon = HomeLock.findDaemon(home);
    if (daemon.isEmpty()) {
      String remedy = "start it with 'flette %s run'".formatted(home.getNodeKind());
      throw new UnavailableException(
          "no daemon is running in %s; %s"
              .formatted(home, LastFailure.findFailure(home).orElse(remedy)));
    }
    ApiEndpoint endpoint = daemon.get().api();
    if (endpoint == null && DiskSpace.isDiskFull(home)) {
      throw new UnavailableException(DiskSpace.describeFullDisk(home));
    }
    if (endpoint == null) {
      throw new UnavailableException(
          Files.exists(home.getRequestFile())
              ? "the node is waiting for the administrator to approve "
                  + home.getRequestFile()
                  + (home.getNodeKind() == NodeKind.DEVICE
                      ? "; 'flette folder list' shows what the servers answer"
                      : "")
              : "the daemon in %s is still starting".formatted(home));
    }
    return new LocalApiClient(endpoint);
  }

  /**
   * Sends a request and returns its parsed response.
   *
   * @param readTimeout the longest time in which the daemon may send nothing
   */
  public <T> T sendRequest(
      String method,
      String path,
      Map<String, String> parameters,
      Duration readTimeout,
      Class<T> responseType)
      throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) createUri(path, parameters).toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(method);
    connection.setRequestProperty("Authorization", "Bearer " + endpoint.token());
    connection.setConnectTimeout(Math.toIntExact(readTimeout.toMillis()));
    connection.setReadTimeout(connection.getConnectTimeout());
    boolean isSuccess;
    String body;
    try {
      isSuccess = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      try (InputStream input =
          isSuccess ? connection.getInputStream() : connection.getErrorStream()) {
        body = input == null ? "" : new String(input.readAllBytes(), UTF_8);
      }
    } catch (IOException error) {
      throw new UnavailableException(
          "the daemon on port %d did not answer: %s"
              .formatted(endpoint.port(), Errors.describeError(error)));
    } finally {
      connection.disconnect();
    }
    if (!isSuccess) {
      throw new IOException(Json.parseValue(body, Failure.class).error());
    }
    return Json.parseValue(body, responseType);
  }

  private URI createUri(String path, Map<String, String> parameters) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    parameters.forEach((name, value) -> query.add(name + "=" + URLEncoder.encode(value, UTF_8)));
    return URI.create(
        "http://"
            + LocalApiServer.HOST
            + ":"
            + endpoint.port()
            + ApiMessages.PATH_PREFIX
            + path
            + query);
  }
}
