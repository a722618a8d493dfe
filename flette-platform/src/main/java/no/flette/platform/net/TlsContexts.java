package no.flette.platform.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.HexFormat;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import no.flette.platform.os.OperatingSystem;

/** Creates the mutual TLS 1.3 contexts of one node. */
final class TlsContexts {
  /** Netty passes the key through a store in memory. PKCS #12 would run PBKDF2 twice for that. */
  private static final String KEY_STORE_TYPE = "JKS";

  private final PrivateKey privateKey;
  private final X509Certificate certificate;

  TlsContexts(TlsCredentials credentials) throws IOException {
    if (!OpenSsl.isAvailable()) {
      throw new IOException(
          OperatingSystem.CURRENT == OperatingSystem.WINDOWS
              ? "cannot load BoringSSL; application control must allow the libraries in "
                  + System.getProperty("java.library.path")
              : "cannot load BoringSSL; if the temporary directory forbids execution, set -Dio.netty.native.workdir to another directory",
          OpenSsl.unavailabilityCause());
    }
    try {
      privateKey =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(credentials.privateKey().toByteArray()));
      certificate =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(credentials.certificate().newInput());
    } catch (GeneralSecurityException e) {
      throw new IOException("invalid TLS credentials: " + e.getMessage(), e);
    }
  }

  SslContext createClientContext() throws IOException {
    return buildContext(
        SslContextBuilder.forClient()
            .keyManager(privateKey, certificate)
            .endpointIdentificationAlgorithm(null));
  }

  SslContext createServerContext() throws IOException {
    return buildContext(
        SslContextBuilder.forServer(privateKey, certificate).clientAuth(ClientAuth.REQUIRE));
  }

  /** Returns the fingerprint of the key that the peer proved in the completed handshake. */
  static Fingerprint computePeerFingerprint(SSLSession session) throws IOException {
    byte[] publicKey = session.getPeerCertificates()[0].getPublicKey().getEncoded();
    try {
      return new Fingerprint(
          HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(publicKey)));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides SHA-256", e);
    }
  }

  private static SslContext buildContext(SslContextBuilder builder) throws IOException {
    return builder
        .sslProvider(SslProvider.OPENSSL)
        .keyStoreType(KEY_STORE_TYPE)
        .protocols("TLSv1.3")
        .trustManager(new DeferredTrustManager())
        .build();
  }

  /**
   * Skips chain validation, because no certificate authority exists. The handshake still proves
   * possession of the key, and its fingerprint is checked before any frame is sent or delivered.
   */
  private static final class DeferredTrustManager implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) {}

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
