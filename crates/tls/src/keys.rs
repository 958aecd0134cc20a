//! Tells where a connection's keys lie, so that they can be prefetched. rustls keeps them in boxes that it does not show.

use std::cell::Cell;
use std::sync::LazyLock;

use lg_threads::prefetch::Lines;
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::cipher::{
    AeadKey, Iv, MessageDecrypter, MessageEncrypter, Tls13AeadAlgorithm, UnsupportedOperationError,
};
use rustls::{ConnectionTrafficSecrets, SupportedCipherSuite, Tls13CipherSuite};

#[derive(Clone, Copy, Default)]
pub(crate) struct Keys {
    pub sealing: Lines,
    pub opening: Lines,
}

thread_local!(static LATEST: Cell<Keys> = Cell::default());

impl Keys {
    /// Notes those that one of [`suites`] makes during `step`.
    pub fn follow<T>(&mut self, step: impl FnOnce() -> T) -> T {
        LATEST.set(*self);
        let result = step();
        *self = LATEST.get();
        result
    }
}

/// ring's own, in its order. But TLS 1.2 cannot change its keys, so there the ciphers whose keys never wear out come first.
pub(crate) fn suites() -> Vec<SupportedCipherSuite> {
    static SUITES: LazyLock<Vec<SupportedCipherSuite>> = LazyLock::new(|| {
        let mut all = Vec::from_iter(rustls::crypto::ring::DEFAULT_CIPHER_SUITES.iter().copied().map(noting));
        all.sort_by_key(|suite| matches!(suite, SupportedCipherSuite::Tls12(own) if own.common.confidentiality_limit < u64::MAX));
        all
    });
    SUITES.clone()
}

fn noting(suite: SupportedCipherSuite) -> SupportedCipherSuite {
    let Some(usual) = suite.tls13() else { return suite };
    let (common, aead_alg) =
        (CipherSuiteCommon { ..usual.common }, Box::leak(Box::new(Noting(usual.aead_alg))));
    SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite { common, aead_alg, ..*usual })))
}

struct Noting(&'static dyn Tls13AeadAlgorithm);

impl Tls13AeadAlgorithm for Noting {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        let made = self.0.encrypter(key, iv);
        LATEST.set(Keys { sealing: Lines::of(&*made), ..LATEST.get() });
        made
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        let made = self.0.decrypter(key, iv);
        LATEST.set(Keys { opening: Lines::of(&*made), ..LATEST.get() });
        made
    }

    fn key_len(&self) -> usize {
        self.0.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        self.0.extract_keys(key, iv)
    }
}
