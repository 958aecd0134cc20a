//! Makes the certificates by which nodes know each other.

use lg_types::NodeId;
use rcgen::{BasicConstraints, CertificateParams, DnType, Error, IsCa, Issuer, KeyPair, PKCS_ED25519};
use x509_cert::Certificate;
use x509_cert::der::Decode;

/// The server name in every node's certificate.
pub const NODE_NAME: &str = "node.leasegrid.invalid";
/// The common name of a node's own certificate is this and its id.
const HOLDER: &str = "Leasegrid node ";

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

    /// The text of a secret PEM file: the authority's certificate, then a new certificate and key. Without a
    /// `holder`, any node may use it.
    pub fn issue(&self, holder: Option<NodeId>) -> Result<String, Error> {
        let (key, mut node) =
            (KeyPair::generate_for(&PKCS_ED25519)?, CertificateParams::new([NODE_NAME.into()])?);
        if let Some(id) = holder {
            node.distinguished_name.push(DnType::CommonName, format!("{HOLDER}{id}"));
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

/// The `holder` that a certificate was issued to.
pub(crate) fn holder(der: &[u8]) -> crate::tls::Result<Option<NodeId>> {
    let subject = Certificate::from_der(der)?.tbs_certificate().subject().to_string();
    Ok(subject.split_once(HOLDER).map(|(_, id)| id.parse().map(NodeId)).transpose()?)
}
