package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.stream.Stream;
import no.flette.grid.proto.Fact;
import no.flette.grid.proto.ServerFact;
import no.flette.grid.proto.Signed;
import no.flette.grid.proto.Statement;
import no.flette.platform.net.Fingerprint;

/** Queries about the servers that are no longer members. */
public final class ServerStatements {
  private ServerStatements() {}

  /** Returns the statements that have a fact about the server with {@code fingerprint}. */
  public static List<Signed> listStatements(Membership membership, Fingerprint fingerprint) {
    ByteString key = PublicIdentity.encodeFingerprint(fingerprint);
    return membership.listStatements().stream()
        .filter(signed -> streamFacts(signed).anyMatch(fact -> key.equals(fact.getFingerprint())))
        .toList();
  }

  /** Returns how many numbers once had a server and have none now. Commits can still list them. */
  public static int countVacantNumbers(Membership membership) {
    return (int)
        membership.listStatements().stream()
            .flatMap(ServerStatements::streamFacts)
            .map(ServerFact::getNumber)
            .distinct()
            .filter(number -> membership.findServer(number).isEmpty())
            .count();
  }

  private static Stream<ServerFact> streamFacts(Signed signed) {
    try {
      return Statement.parseFrom(signed.getPayload()).getFactsList().stream()
          .filter(Fact::hasServer)
          .map(Fact::getServer);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a membership has a malformed statement", e);
    }
  }
}
