//! Mutual TLS between nodes.
//!
//! A cluster has its own authority and one certificate signed by it, which every node presents. So
//! TLS proves membership, and members trust each other's word for their ids.

use std::io;
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, PKCS_ED25519};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite};
use rustls::pki_types::UnixTime;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub(crate) const NODE_NAME: &str = "node.leasegrid.invalid";

/// What proves membership of a cluster.
#[derive(Clone)]
pub struct Credentials {
    pub(crate) connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
}

impl Credentials {
    /// Makes a new cluster's credentials, as the text of one secret PEM file: the authority's
    /// certificate, then the nodes' certificate and key. The authority's key is thrown away.
    pub fn generate_pem() -> String {
        generate().expect("the parameters are valid")
    }

    pub fn from_pem(pem: &str) -> io::Result<Credentials> {
        parse(pem.as_bytes()).map_err(|error| {
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the cluster's credentials are unusable: {error}"),
            )
        })
    }
}

/// These certificates never expire, so a node's date must not be what keeps it out of its cluster.
#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(57 * lg_types::YEAR))
    }
}

fn generate() -> Result<String, rcgen::Error> {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.distinguished_name.push(DnType::CommonName, "Leasegrid cluster");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate_for(&PKCS_ED25519)?)?;
    let key = KeyPair::generate_for(&PKCS_ED25519)?;
    let certificate = CertificateParams::new([NODE_NAME.to_owned()])?.signed_by(&key, &authority)?;
    Ok(authority.pem() + &certificate.pem() + &key.serialize_pem())
}

fn parse(pem: &[u8]) -> Result<Credentials, Box<dyn std::error::Error>> {
    let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
    let [authority, certificate] =
        <[_; 2]>::try_from(certificates).map_err(|_| "expected two certificates")?;
    let key = PrivateKeyDer::from_pem_slice(pem)?;
    let mut roots = RootCertStore::empty();
    roots.add(authority)?;
    let roots = Arc::new(roots);
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    // The provider's first choice is P-384, which takes milliseconds at each end.
    let kx_groups = vec![ring::kx_group::X25519];
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with only a C compiler")]
    let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() });

    let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
    // All nodes have one name, so a ticket from one would only be offered to another.
    client.resumption = Resumption::disabled();
    let mut server = ServerConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
        .with_single_cert(vec![certificate], key)?;
    server.send_tls13_tickets = 0;
    Ok(Credentials { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
}
