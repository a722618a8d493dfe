package no.flette.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import no.flette.platform.EventLoop;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AddressRaceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private final EventLoop loop = new EventLoop("test", Throwable::printStackTrace);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void reachesAnAddressBehindASilentAndARefusingOne() {
    assertThat(connectToAny("silent", "refusing", "open"))
        .succeedsWithin(TIMEOUT)
        .isEqualTo("open");
  }

  @Test
  void failsWhenEveryAddressHas() {
    assertThat(connectToAny("refusing", "refusing"))
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withCauseInstanceOf(IOException.class);
  }

  private CompletableFuture<String> connectToAny(String... addresses) {
    CompletableFuture<String> result = new CompletableFuture<>();
    loop.execute(() ->
        AddressRace.startRace(
            loop,
            List.of(addresses),
            (address, onFailure) -> {
              if (address.equals("open")) {
                result.complete(address);
              } else if (address.equals("refusing")) {
                onFailure.accept(new IOException("refused"));
              }
            },
            result::isDone,
            result::completeExceptionally));
    return result;
  }
}
