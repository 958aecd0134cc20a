//! Mutual TLS between nodes.
//!
//! A certificate from a trusted [`Authority`] proves membership. If it names a node, it proves that id too.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use lg_types::NodeId;
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, TrustAnchor, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};

use crate::authority::{self, Authority, Holder};

pub(crate) type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// These certificates never expire, so a node's date must not be what keeps it out of its cluster.
const DATE: UnixTime = UnixTime::since_unix_epoch(lg_types::YEAR.saturating_mul(57));

/// What proves membership of a cluster, and whose proofs are believed.
#[derive(Clone)]
pub struct Credentials {
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
    own: Proof,
    other_authorities: Arc<[TrustAnchor<'static>]>,
}

/// What the certificate of a connection's other end says.
#[derive(Clone)]
pub(crate) struct Proof {
    authority: Arc<TrustAnchor<'static>>,
    holder: Holder,
}

impl Credentials {
    /// For tests and the lab: a key for all nodes to share, from a new authority that can issue no other.
    pub fn generate_pem() -> String {
        Authority::generate()
            .and_then(|authority| authority.issue(Holder::Anyone))
            .expect("the parameters are valid")
    }

    /// Reads what [`Authority::issue`] wrote.
    pub fn from_pem(pem: &str) -> io::Result<Credentials> {
        Credentials::trusting(pem, &[])
    }

    /// Also believes `others`, beside its own authority.
    pub fn trusting(pem: &str, others: &[TrustAnchor<'static>]) -> io::Result<Credentials> {
        parse(pem, others).map_err(io::Error::other)
    }

    /// The authority whose certificate comes first in `pem`.
    pub fn authority_in(pem: &str) -> io::Result<TrustAnchor<'static>> {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(CertificateDer::from_pem_slice(pem.as_bytes()));
        store.roots.pop().ok_or_else(|| io::Error::other("expected an authority's certificate as PEM"))
    }

    pub fn holder(&self) -> Holder {
        self.own.holder
    }

    /// For a command that calls a node, by the name [`crate::NODE_NAME`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }

    /// For answering such a command, which need show no certificate.
    pub fn open_server_config(&self) -> ServerConfig {
        ServerConfig::builder_with_provider(self.server.crypto_provider().clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the nodes' own configuration has the same")
            .with_no_client_auth()
            .with_cert_resolver(self.server.cert_resolver.clone())
    }

    /// Fails unless the other end of `tls`, which these credentials have made, may be node `id`.
    pub fn check_holder(&self, tls: &CommonState, id: NodeId) -> io::Result<()> {
        self.admit(&self.proof(tls)?, id)
    }

    pub(crate) fn proof_from(&self, peer: SocketAddr, tls: &CommonState) -> io::Result<Proof> {
        let proof = self.proof(tls)?;
        if proof.holder == Holder::OneMachine && !peer.ip().to_canonical().is_loopback() {
            return Err(io::Error::other(
                "its key is only for a cluster on one machine: make the secrets with `leasegrid init --ids`",
            ));
        }
        Ok(proof)
    }

    /// The handshake must be over. It has shown that some trusted authority signed, but does not say which.
    fn proof(&self, tls: &CommonState) -> io::Result<Proof> {
        let shown = tls.peer_certificates().and_then(<[_]>::first).ok_or(io::ErrorKind::PermissionDenied)?;
        let other = self.other_authorities.iter().find(|other| has_signed(other, shown));
        let authority = other.map_or_else(|| self.own.authority.clone(), |other| other.clone().into());
        Ok(Proof { authority, holder: authority::holder(shown).map_err(io::Error::other)? })
    }

    /// `proof` may date from earlier credentials.
    pub(crate) fn admit(&self, proof: &Proof, id: NodeId) -> io::Result<()> {
        let is_trusted =
            proof.authority == self.own.authority || self.other_authorities.contains(&proof.authority);
        match proof.holder {
            _ if !is_trusted => Err(io::Error::other("its authority is no longer trusted")),
            Holder::Node(holder) if holder != id => Err(io::Error::new(
                io::ErrorKind::ConnectionRefused,
                format!("it has the key of node {holder}"),
            )),
            _ => Ok(()),
        }
    }
}

#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(DATE)
    }
}

fn provider() -> CryptoProvider {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    // The provider's first choice is P-384, which takes milliseconds at each end.
    let kx_groups = vec![ring::kx_group::X25519];
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() }
}

fn has_signed(authority: &TrustAnchor<'static>, certificate: &CertificateDer) -> bool {
    let (roots, algorithms) =
        (RootCertStore { roots: vec![authority.clone()] }, provider().signature_verification_algorithms);
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| {
            verify_server_cert_signed_by_trust_anchor(&parsed, &roots, &[], DATE, algorithms.all)
        })
        .is_ok()
}

fn parse(pem: &str, others: &[TrustAnchor<'static>]) -> Result<Credentials> {
    let authority = Credentials::authority_in(pem)?;
    let certificate = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().nth(1);
    let certificate = certificate
        .filter(|certificate| has_signed(&authority, certificate))
        .ok_or("expected a second certificate, signed by the first")?;
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(|_| "expected a private key as PEM")?;
    let roots = Arc::new(RootCertStore::from_iter([&authority].into_iter().chain(others).cloned()));
    let own = Proof { authority: authority.into(), holder: authority::holder(&certificate)? };
    let provider = Arc::new(provider());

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
    Ok(Credentials { client: client.into(), server: server.into(), own, other_authorities: others.into() })
}
