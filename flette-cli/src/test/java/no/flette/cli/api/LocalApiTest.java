package no.flette.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import no.flette.cli.api.ApiMessages.Empty;
import no.flette.cli.api.ApiMessages.WaitResult;
import no.flette.cli.home.DaemonInfo.ApiEndpoint;
import no.flette.device.DeviceApi;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocalApiTest {
  private static final DeviceApi.Status STATUS = new DeviceApi.Status(10, 12, false, Map.of());
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CompletableFuture<Void> synced = new CompletableFuture<>();
  private final List<String> withheldPaths = new CopyOnWriteArrayList<>();
  @AutoClose private final ExecutorService loop = Executors.newSingleThreadExecutor();
  @AutoClose private LocalApiServer server;
  private LocalApiClient client;

  @BeforeEach
  void startServer() throws IOException {
    DeviceApi device =
        (DeviceApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DeviceApi.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "awaitSyncedWithWholeGrid" -> synced;
                      case "getStatus" -> STATUS;
                      case "listWithheldPaths" -> List.copyOf(withheldPaths);
                      default ->
                          CompletableFuture.failedFuture(
                              new IOException("refused " + List.of(arguments)));
                    });
    server =
        LocalApiServer.startServer(
            DeviceRoutes.createRoutes(device, new LoopBridge(loop), _ -> {}, Map::of));
    client = new LocalApiClient(server.getEndpoint());
  }

  @Test
  void refusesAWrongToken() {
    client = new LocalApiClient(new ApiEndpoint(server.getEndpoint().port(), "wrong"));
    assertThatIOException()
        .isThrownBy(() -> sendWaitRequest("1"))
        .withMessage("the bearer token is missing or wrong");
  }

  @Test
  void publishesWithheldFilesOnlyIfTheirListIsUnchanged() throws IOException {
    withheldPaths.add("Drafts");
    Map<?, ?> list =
        client.sendRequest("GET", "withheld", Map.of("folder", "a"), TIMEOUT, Map.class);
    Map<String, String> parameters =
        Map.of("folder", "a", "digest", String.valueOf(list.get("digest")));
    ThrowingCallable publish =
        () -> client.sendRequest("POST", "withheld/publish", parameters, TIMEOUT, Empty.class);
    assertThatIOException().isThrownBy(publish).withMessage("refused [a, true]");

    withheldPaths.add("Payroll");
    assertThatIOException().isThrownBy(publish).withMessageContaining("have changed");
  }

  @Test
  void passesNamesUnchangedAndReturnsARefusal() {
    Map<String, String> parameters =
        Map.of("folder", "Ærø", "path", "a&b=c d+%.txt", "keep_file", "#?\n");
    assertThatIOException()
        .isThrownBy(() -> client.sendRequest("POST", "resolve", parameters, TIMEOUT, Empty.class))
        .withMessage("refused [Ærø, a&b=c d+%.txt, #?\n]");
  }

  @Test
  void reportsAReachedCondition() throws IOException {
    synced.complete(null);
    assertThat(sendWaitRequest("60000")).isEqualTo(new WaitResult(true, STATUS, null));
  }

  @Test
  void cancelsAWaitAfterItsTimeout() throws IOException {
    assertThat(sendWaitRequest("10")).isEqualTo(new WaitResult(false, null, null));
    assertThat(new Deadline(TIMEOUT).pollUntil(synced::isCancelled)).isTrue();
  }

  @Test
  void cancelsAWaitWhoseClientDisconnected() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.ofLiteral(LocalApiServer.HOST), server.getEndpoint().port())) {
      String request =
          "GET /api/v1/wait/synced?timeout_millis=3600000 HTTP/1.1\r\n"
              + "Host: 127.0.0.1:"
              + socket.getPort()
              + "\r\nAuthorization: Bearer %s\r\n\r\n";
      socket
          .getOutputStream()
          .write(
              request.replace("%s", server.getEndpoint().token()).getBytes(StandardCharsets.UTF_8));
    }
    assertThat(new Deadline(TIMEOUT).pollUntil(synced::isCancelled)).isTrue();
  }

  private WaitResult sendWaitRequest(String timeoutMillis) throws IOException {
    return client.sendRequest(
        "GET", "wait/synced", Map.of("timeout_millis", timeoutMillis), TIMEOUT, WaitResult.class);
  }
}
