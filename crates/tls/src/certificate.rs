//! The certificate that clients are shown. An operator's own authority may have made it, so it can be of many kinds.

use std::error::Error;
use std::sync::Arc;

use ring::digest::{Algorithm, SHA256, SHA384, SHA512, digest};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, SubjectPublicKeyInfoDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use x509_cert::Certificate;
use x509_cert::der::asn1::Any;
use x509_cert::der::{Decode, Encode, TagNumber, Tagged};
use x509_cert::spki::AlgorithmIdentifierOwned;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const RSA_PSS: &str = "1.2.840.113549.1.1.10";

/// ring's ciphers, with the signatures of AWS-LC, which also has P-521 and RSA keys of over 4,096 bits.
pub fn provider() -> CryptoProvider {
    let CryptoProvider { key_provider, signature_verification_algorithms, .. } =
        rustls::crypto::aws_lc_rs::default_provider();
    #[expect(deprecated, reason = "ring has no post-quantum key exchange")]
    let ring = rustls::crypto::ring::default_provider();
    CryptoProvider {
        key_provider,
        signature_verification_algorithms,
        cipher_suites: crate::keys::suites(),
        ..ring
    }
}

/// Both are PEM, and `chain` starts with the server's own certificate.
pub fn server_config(chain: &str, key: &str) -> Result<ServerConfig> {
    let chain: Vec<_> = CertificateDer::pem_slice_iter(chain.as_bytes())
        .collect::<std::result::Result<_, _>>()
        .map_err(|_| "a certificate is cut short or damaged")?;
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes())
        .map_err(|_| "expected a private key as PEM, with no passphrase")?;
    let provider = provider();
    let key = provider.key_provider.load_private_key(key).map_err(
        |_| "expected an RSA key of 2,048 to 8,192 bits, or a key for P-256, P-384, P-521 or Ed25519",
    )?;
    if key.public_key() != Some(public_key(chain.first().ok_or("expected a certificate as PEM")?)?) {
        return Err("the key is not the one that the first certificate names".into());
    }
    let builder =
        ServerConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
    let only = SingleCertAndKey::from(CertifiedKey::new(chain, key));
    let mut config = builder.with_no_client_auth().with_cert_resolver(Arc::new(only));
    // Clients of TLS 1.2 prefer AES-GCM, under which a connection ends after 2^24 records.
    config.ignore_client_order = true;
    Ok(config)
}

/// rustls's own parser refuses X.509 version 1, which OpenSSL before 3.2 writes by default.
pub fn public_key(der: &[u8]) -> Result<SubjectPublicKeyInfoDer<'static>> {
    Ok(Certificate::from_der(der)?.tbs_certificate().subject_public_key_info().to_der()?.into())
}

/// What ties a login to a certificate: `tls-server-end-point` of RFC 5929.
pub struct Binding {
    pub hash: Vec<u8>,
    /// Not if the signature names no hash, as with Ed25519, or a rare one. SHA-256 then takes its place, which only
    /// the program's own commands know.
    pub is_standard: bool,
}

impl Binding {
    pub fn of(der: &[u8]) -> Binding {
        let named = Certificate::from_der(der).ok().and_then(|own| hash_of(own.signature_algorithm()));
        Binding { hash: digest(named.unwrap_or(&SHA256), der).as_ref().into(), is_standard: named.is_some() }
    }
}

/// A certificate is hashed as its signature does it, and with SHA-256 in place of SHA-1.
fn hash_of(algorithm: &AlgorithmIdentifierOwned) -> Option<&'static Algorithm> {
    let mut name = algorithm.oid.to_string();
    if name == RSA_PSS {
        let parameters: Vec<Any> = algorithm.parameters.as_ref()?.decode_as().ok()?;
        let Some(hash) = parameters.iter().find(|field| field.tag().number() == TagNumber(0)) else {
            return Some(&SHA256);
        };
        name = AlgorithmIdentifierOwned::from_der(hash.value()).ok()?.oid.to_string();
    }
    // Each with RSA, with ECDSA, and alone.
    match &*name {
        "1.2.840.113549.1.1.5" | "1.2.840.10045.4.1" | "1.3.14.3.2.26" => Some(&SHA256),
        "1.2.840.113549.1.1.11" | "1.2.840.10045.4.3.2" | "2.16.840.1.101.3.4.2.1" => Some(&SHA256),
        "1.2.840.113549.1.1.12" | "1.2.840.10045.4.3.3" | "2.16.840.1.101.3.4.2.2" => Some(&SHA384),
        "1.2.840.113549.1.1.13" | "1.2.840.10045.4.3.4" | "2.16.840.1.101.3.4.2.3" => Some(&SHA512),
        _ => None,
    }
}
