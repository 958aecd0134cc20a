//! Where an archive is, and the keys to it.

use std::fmt;
use std::path::PathBuf;

use lg_types::{Result, error};
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::resend::Connector;

/// It has no `Debug`, which would show its keys.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Location {
    Directory(PathBuf),
    S3(Bucket),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    name: String,
    prefix: String,
    endpoint: Option<String>,
    region: String,
    key_id: String,
    secret: String,
    token: Option<String>,
}

fn is_word(text: &str) -> bool {
    text.starts_with(|c: char| c.is_ascii_alphanumeric())
        && text.bytes().all(|b| b.is_ascii_alphanumeric() || b"._-".contains(&b))
}

fn is_printable(text: &str) -> bool {
    text.bytes().all(|b| b.is_ascii_graphic())
}

fn is_endpoint(text: &str) -> bool {
    text.bytes().all(|b| b.is_ascii_alphanumeric() || b"._-:/[]".contains(&b))
        && Url::parse(text).is_ok()
        && text.parse::<http::Uri>().is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
}

impl Bucket {
    /// The client panics at what no request can hold.
    fn check(&self) -> Result<()> {
        let rules = [
            (
                is_word(&self.name)
                    && Path::parse(&self.prefix).is_ok()
                    && self.name.len() + self.prefix.len() < 900,
                "an archive is a directory, or s3://bucket/prefix",
            ),
            (
                !self.key_id.is_empty() && !self.secret.is_empty(),
                "S3 needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            ),
            (is_printable(&self.key_id), "AWS_ACCESS_KEY_ID is malformed"),
            (self.token.as_deref().is_none_or(is_printable), "AWS_SESSION_TOKEN is malformed"),
            (is_word(&self.region), "AWS_REGION is malformed"),
            (
                self.endpoint.as_deref().is_none_or(is_endpoint),
                "AWS_ENDPOINT_URL must be like https://host:port",
            ),
        ];
        rules
            .iter()
            .find(|(holds, _)| !holds)
            .map_or(Ok(()), |(_, why)| Err(error!(INVALID_PARAMETER_VALUE, "{why}")))
    }
}

impl Location {
    /// From a path, or from `s3://bucket/prefix` and the usual variables of the `environment`.
    pub fn new(written: &str, environment: impl Fn(&str) -> Option<String>) -> Result<Location> {
        if !written.contains("://") {
            let invalid = |cause| error!(INVALID_PARAMETER_VALUE, "the archive's path is invalid: {cause}");
            return std::path::absolute(written).map(Location::Directory).map_err(invalid);
        }
        let rest = written.strip_prefix("s3://").unwrap_or_default().trim_end_matches('/');
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let variable = |name| environment(name).filter(|value| !value.is_empty());
        let bucket = Bucket {
            name: name.into(),
            prefix: prefix.into(),
            endpoint: variable("AWS_ENDPOINT_URL_S3").or(variable("AWS_ENDPOINT_URL")),
            region: variable("AWS_REGION").or(variable("AWS_DEFAULT_REGION")).unwrap_or("us-east-1".into()),
            key_id: variable("AWS_ACCESS_KEY_ID").unwrap_or_default(),
            secret: variable("AWS_SECRET_ACCESS_KEY").unwrap_or_default(),
            token: variable("AWS_SESSION_TOKEN"),
        };
        bucket.check().map(|()| Location::S3(bucket))
    }

    pub(crate) fn connect(&self, is_known: bool) -> Result<Box<dyn ObjectStore>, Box<dyn std::error::Error>> {
        let bucket = match self {
            Location::Directory(path) => {
                return Ok(Box::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)));
            }
            Location::S3(bucket) => bucket,
        };
        bucket.check()?;
        let _already = rustls::crypto::aws_lc_rs::default_provider().install_default();
        let is_plain = bucket.endpoint.as_ref().is_some_and(|endpoint| endpoint.starts_with("http:"));
        let options = ClientOptions::new()
            .with_allow_http(true)
            .with_no_system_certificates(is_plain)
            .with_timeout_disabled();
        // It always gets keys, or it would ask the machine's metadata service for some.
        let mut s3 = AmazonS3Builder::new()
            .with_client_options(options)
            .with_http_connector(Connector { threads: lg_threads::pools::archives()?, is_known })
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            // Object Lock demands a checksum, and the signature needs this one anyway.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_bucket_name(&bucket.name)
            .with_region(&bucket.region)
            .with_access_key_id(&bucket.key_id)
            .with_secret_access_key(&bucket.secret);
        if let Some(endpoint) = &bucket.endpoint {
            s3 = s3.with_endpoint(endpoint);
        }
        if let Some(token) = &bucket.token {
            s3 = s3.with_token(token);
        }
        Ok(Box::new(PrefixStore::new(s3.build()?, Path::parse(&bucket.prefix)?)))
    }

    /// A server's error may repeat the request.
    pub(crate) fn without_secrets(&self, text: String) -> String {
        let Location::S3(Bucket { secret, token, .. }) = self else { return text };
        let secrets = token.iter().chain([secret]).filter(|secret| !secret.is_empty());
        secrets.fold(text, |text, secret| text.replace(secret, "…"))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Location::Directory(path) => path.display().fmt(f),
            Location::S3(Bucket { name, prefix, .. }) => write!(f, "s3://{name}/{prefix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(written: &str, changed: (&str, &str)) -> Result<Location> {
        let usual = [
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "hush"),
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:9/"),
        ];
        let find = |name: &str| [changed].into_iter().chain(usual).find(|own| own.0 == name);
        Location::new(written, |name| find(name).map(|own| own.1.into()))
    }

    #[test]
    fn missing_keys_and_malformed_settings_are_refused_without_being_shown() {
        for (written, changed, why) in [
            ("s3://b/p", ("AWS_ACCESS_KEY_ID", ""), "needs keys"),
            ("s3://b/p", ("AWS_SECRET_ACCESS_KEY", ""), "needs keys"),
            ("s3://b/p", ("AWS_SESSION_TOKEN", "hush\n"), "AWS_SESSION_TOKEN"),
            ("s3://b/p", ("AWS_ENDPOINT_URL", "localhost:9"), "AWS_ENDPOINT_URL"),
            ("s3://b/p", ("AWS_ENDPOINT_URL", "http://id:hush@localhost"), "AWS_ENDPOINT_URL"),
            ("s3://b/p", ("AWS_REGION", "a/b"), "AWS_REGION"),
            ("s3://id:hush@b/p", ("", ""), "s3://bucket/prefix"),
            ("s3://b/../p", ("", ""), "s3://bucket/prefix"),
            ("gs://b/p", ("", ""), "s3://bucket/prefix"),
        ] {
            let message = with(written, changed).err().unwrap().message;
            assert!(message.contains(why) && !message.contains("hush"), "{message}");
        }
        let sound = with("s3://b/p/", ("AWS_SESSION_TOKEN", "psst")).unwrap();
        assert_eq!(sound.without_secrets(format!("{sound}: hush, psst")), "s3://b/p: …, …");
    }
}
