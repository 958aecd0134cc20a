//! Makes the certificates by which nodes know each other.

use lg_types::NodeId;
use rcgen::{BasicConstraints, CertificateParams, DnType, Error, IsCa, Issuer, KeyPair, PKCS_ED25519};
use x509_cert::Certificate;
use x509_cert::der::Decode;

/// The server name in every node's certificate.
pub const NODE_NAME: &str = "node.leasegrid.invalid";
/// The common name of a node's own certificate is this and its id.
const HOLDER: &str = "Leasegrid node ";
const ONE_MACHINE: &str = "Leasegrid on one machine";

/// Who may use a key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Holder {
    Node(NodeId),
    /// Any node, but only over loopback. Nothing could take a shared key back from a machine that has left.
    OneMachine,
    /// Any node anywhere, as after a plain `init` of 0.4.0 or earlier.
    Anyone,
}

/// A cluster's own certificate authority. No node needs its key.
pub struct Authority {
    certificate_pem: String,
    key: KeyPair,
}

impl Authority {
    pub fn generate() -> Result<Authority, Error> {
        Authority::with_key(KeyPair::generate_for(&PKCS_ED25519)?)
    }

    pub fn from_key_pem(pem: &str) -> Result<Authority, Error> {
        Authority::with_key(KeyPair::from_pem_and_sign_algo(pem, &PKCS_ED25519)?)
    }

    fn with_key(key: KeyPair) -> Result<Authority, Error> {
        Ok(Authority { certificate_pem: parameters().self_signed(&key)?.pem(), key })
    }

    pub fn key_pem(&self) -> String {
        self.key.serialize_pem()
    }

    /// The text of a secret PEM file: the authority's certificate, then a new certificate and key.
    pub fn issue(&self, holder: Holder) -> Result<String, Error> {
        let (key, mut node) =
            (KeyPair::generate_for(&PKCS_ED25519)?, CertificateParams::new([NODE_NAME.into()])?);
        match holder {
            Holder::Node(id) => node.distinguished_name.push(DnType::CommonName, format!("{HOLDER}{id}")),
            Holder::OneMachine => node.distinguished_name.push(DnType::CommonName, ONE_MACHINE),
            Holder::Anyone => {}
        }
        let certificate = node.signed_by(&key, &Issuer::new(parameters(), &self.key))?;
        Ok(format!("{}{}{}", self.certificate_pem, certificate.pem(), key.serialize_pem()))
    }
}

fn parameters() -> CertificateParams {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.distinguished_name.push(DnType::CommonName, "Leasegrid cluster");
    authority
}

pub(crate) fn holder(der: &[u8]) -> crate::tls::Result<Holder> {
    let subject = Certificate::from_der(der)?.tbs_certificate().subject().to_string();
    Ok(match subject.split_once(HOLDER) {
        Some((_, id)) => Holder::Node(NodeId(id.parse()?)),
        None if subject.contains(ONE_MACHINE) => Holder::OneMachine,
        None => Holder::Anyone,
    })
}
