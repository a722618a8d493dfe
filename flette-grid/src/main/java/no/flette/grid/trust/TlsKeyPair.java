package no.flette.grid.trust;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.random.RandomGenerator;
import no.flette.core.Hash;
import no.flette.platform.net.TlsCredentials;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1Encoding;
import org.bouncycastle.asn1.ASN1Integer;
import org.bouncycastle.asn1.ASN1Object;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.DERGeneralizedTime;
import org.bouncycastle.asn1.DERSequence;
import org.bouncycastle.asn1.DERUTCTime;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.asn1.x509.V3TBSCertificateGenerator;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.HMacDSAKCalculator;
import org.bouncycastle.crypto.signers.StandardDSAEncoding;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;

/** A P-256 key with its self-signed certificate and the digest of its public key. */
record TlsKeyPair(TlsCredentials credentials, Hash fingerprint) {
  private static final X9ECParameters CURVE =
      CustomNamedCurves.getByOID(X9ObjectIdentifiers.prime256v1);
  private static final AlgorithmIdentifier KEY_ALGORITHM =
      new AlgorithmIdentifier(X9ObjectIdentifiers.id_ecPublicKey, X9ObjectIdentifiers.prime256v1);
  private static final AlgorithmIdentifier SIGNATURE_ALGORITHM =
      new AlgorithmIdentifier(X9ObjectIdentifiers.ecdsa_with_SHA256);

  /** Generates a key pair whose bytes depend only on {@code random}. */
  static TlsKeyPair generateKeyPair(RandomGenerator random) {
    // 64 surplus bits make the bias of the modular reduction negligible.
    byte[] entropy = new byte[Secrets.KEY_BYTES + Long.BYTES];
    random.nextBytes(entropy);
    BigInteger scalar =
        new BigInteger(1, entropy).mod(CURVE.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    byte[] point = new FixedPointCombMultiplier().multiply(CURVE.getG(), scalar).getEncoded(false);
    SubjectPublicKeyInfo publicKey = new SubjectPublicKeyInfo(KEY_ALGORITHM, point);
    try {
      PrivateKeyInfo privateKey =
          new PrivateKeyInfo(KEY_ALGORITHM, new ECPrivateKey(CURVE.getN().bitLength(), scalar));
      return new TlsKeyPair(
          new TlsCredentials(
              ByteString.copyFrom(privateKey.getEncoded(ASN1Encoding.DER)),
              ByteString.copyFrom(createCertificate(scalar, publicKey))),
          Hash.computeHash(publicKey.getEncoded(ASN1Encoding.DER)));
    } catch (IOException e) {
      throw new AssertionError("DER encoding into memory cannot fail", e);
    }
  }

  // Peers pin the key and ignore all other fields, so a wrong clock cannot break a connection.
  private static byte[] createCertificate(BigInteger scalar, SubjectPublicKeyInfo publicKey)
      throws IOException {
    X500Name name = new X500Name("CN=flette");
    V3TBSCertificateGenerator generator = new V3TBSCertificateGenerator();
    generator.setSerialNumber(new ASN1Integer(1));
    generator.setSignature(SIGNATURE_ALGORITHM);
    generator.setIssuer(name);
    generator.setSubject(name);
    generator.setStartDate(new Time(new DERUTCTime("700101000000Z")));
    generator.setEndDate(new Time(new DERGeneralizedTime("99991231235959Z")));
    generator.setSubjectPublicKeyInfo(publicKey);
    ASN1Object body = generator.generateTBSCertificate();

    ECDSASigner signer = new ECDSASigner(new HMacDSAKCalculator(new SHA256Digest()));
    signer.init(true, new ECPrivateKeyParameters(scalar, new ECDomainParameters(CURVE)));
    BigInteger[] pair =
        signer.generateSignature(Hash.computeHash(body.getEncoded(ASN1Encoding.DER)).toBytes());
    byte[] signature = StandardDSAEncoding.INSTANCE.encode(CURVE.getN(), pair[0], pair[1]);
    return new DERSequence(
            new ASN1Encodable[] {body, SIGNATURE_ALGORITHM, new DERBitString(signature)})
        .getEncoded(ASN1Encoding.DER);
  }
}
