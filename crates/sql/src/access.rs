//! The secrets that a login rests on. They can be replaced while the node serves.

use lg_types::Host;
use lg_wire::Tls;
use tokio::sync::OnceCell;

pub struct Access {
    pub(crate) tls: Tls,
    /// That of [`crate::ADMIN`], which can log in even while the catalog cannot be read.
    pub(crate) admin_password: String,
    admin_verifier: OnceCell<String>,
}

impl Access {
    pub fn new(tls: Tls, admin_password: String) -> Access {
        Access { tls, admin_password, admin_verifier: OnceCell::new() }
    }

    pub(crate) async fn admin_verifier(&self, host: &Host) -> String {
        let password = self.admin_password.clone();
        self.admin_verifier.get_or_init(|| host.blocking(move || lg_wire::verifier(&password))).await.clone()
    }
}
