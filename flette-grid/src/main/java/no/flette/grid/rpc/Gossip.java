package no.flette.grid.rpc;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import no.flette.grid.proto.Failure;
import no.flette.grid.proto.Hello;
import no.flette.grid.proto.Request;
import no.flette.grid.proto.Response;
import no.flette.grid.proto.Signed;
import no.flette.grid.trust.Membership;
import no.flette.grid.trust.MembershipStore;
import no.flette.platform.Futures;
import no.flette.platform.net.Fingerprint;

/** The Hello exchange, which makes both ends of a channel hold the union of their statements. */
final class Gossip {

  private static final int MAX_BATCH_BYTES = Membership.MAX_STATEMENT_BYTES;
  private static final int MAX_ROUND_COUNT = 1024;

  private Gossip() {}

  /** Runs the client side until neither end has a statement that the other lacks. */
  static CompletableFuture<Void> synchronizeMembership(
      RpcChannel channel, MembershipStore store, Fingerprint self) {
    return sendHello(channel, createHello(store.getMembership()))
        .exceptionallyCompose(error -> {
          IOException cause = Futures.requireIoException(error);
          Optional<Signed> enrollment =
              RemoteException.hasCode(cause, Failure.Code.UNKNOWN_PEER)
                  ? store.getMembership().findEnrollment(self)
                  : Optional.empty();
          return enrollment.isEmpty()
              ? CompletableFuture.failedFuture(ProtocolVersion.explainRefusal(cause))
              : sendHello(
                  channel, createHello(store.getMembership()).addStatements(enrollment.get()));
        })
        .thenCompose(reply -> mergeReply(store, reply))
        .thenCompose(reply -> continueExchange(channel, store, reply, 1));
  }

  /** Returns the answer to {@code received}, whose statements {@code membership} already has. */
  static Hello.Builder createReply(Membership membership, Hello received) {
    Hello.Builder reply = createHello(membership);
    if (hasDigest(membership, received.getMembershipDigest())) {
      return reply;
    }
    reply.addAllStatementIds(membership.listStatementIds());
    if (received.getStatementIdsCount() > 0) {
      int size = 0;
      for (Signed statement : membership.listStatementsExcept(received.getStatementIdsList())) {
        size += statement.getSerializedSize();
        if (size > MAX_BATCH_BYTES) {
          break;
        }
        reply.addStatements(statement);
      }
    }
    return reply;
  }

  /** Has no digest, so the client never takes the exchange for complete. */
  static Hello.Builder createRemovalReply() {
    return Hello.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT);
  }

  static ByteString encodeDigest(Membership membership) {
    return ByteString.copyFrom(membership.getDigest().toBytes());
  }

  static boolean hasDigest(Membership membership, ByteString digest) {
    return encodeDigest(membership).equals(digest);
  }

  private static Hello.Builder createHello(Membership membership) {
    return Hello.newBuilder()
        .setProtocolVersion(ProtocolVersion.CURRENT)
        .setMembershipDigest(encodeDigest(membership));
  }

  private static CompletableFuture<Hello> sendHello(RpcChannel channel, Hello.Builder hello) {
    return channel
        .sendRequest(Request.newBuilder().setHello(hello).build())
        .thenApply(Response::getHello);
  }

  /** The statements of {@code received} are merged. */
  private static CompletableFuture<Void> continueExchange(
      RpcChannel channel, MembershipStore store, Hello received, int round) {
    if (hasDigest(store.getMembership(), received.getMembershipDigest())) {
      return CompletableFuture.completedFuture(null);
    }
    if (round == MAX_ROUND_COUNT) {
      return CompletableFuture.failedFuture(
          new IOException("memberships still differ after " + round + " exchanges"));
    }
    Supplier<CompletableFuture<Hello>> exchange =
        () ->
            hasDigest(store.getMembership(), received.getMembershipDigest())
                ? CompletableFuture.completedFuture(received)
                : sendHello(channel, createReply(store.getMembership(), received))
                    .thenCompose(reply -> mergeReply(store, reply));
    boolean lacksStatements =
        !Set.copyOf(store.getMembership().listStatementIds())
            .containsAll(received.getStatementIdsList());
    return (lacksStatements
            ? store.getFetchQueue().runFetch(channel::getReceivedBytes, exchange)
            : exchange.get())
        .thenCompose(reply -> continueExchange(channel, store, reply, round + 1));
  }

  private static CompletableFuture<Hello> mergeReply(MembershipStore store, Hello reply) {
    if (reply.getProtocolVersion() != ProtocolVersion.CURRENT) {
      return CompletableFuture.failedFuture(
          new IOException(
              "server uses protocol version "
                  + reply.getProtocolVersion()
                  + "; expected "
                  + ProtocolVersion.CURRENT));
    }
    return store.mergeStatements(reply.getStatementsList()).thenApply(_ -> reply);
  }
}
