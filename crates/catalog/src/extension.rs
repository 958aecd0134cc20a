//! Extensions. Their code is built in, and creating one only lets statements call it.

use serde::{Deserialize, Serialize};

use crate::{Access, Catalog, Comments, FullName, Oid, Space, is_default};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Extension {
    pub oid: Oid,
    pub name: FullName,
    /// It only names the owner.
    pub access: Access,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

/// An extension that can be created.
pub struct Available {
    pub name: &'static str,
    pub version: &'static str,
    pub summary: &'static str,
    functions: &'static str,
    /// The other functions that it has in PostgreSQL.
    refused: &'static str,
}

impl Available {
    pub const ALL: &[Available] = &[
        Available {
            name: "pg_stat_statements",
            version: "1.10",
            summary: "calls, rows and times of statements, which are also there without it",
            functions: "",
            refused: "",
        },
        Available {
            name: "pgcrypto",
            version: "1.4",
            summary: "gen_random_uuid(), and none of the cryptographic functions",
            functions: "gen_random_uuid",
            refused: "armor crypt dearmor decrypt decrypt_iv digest encrypt encrypt_iv fips_mode gen_random_bytes gen_salt \
                hmac pgp_armor_headers pgp_key_id pgp_pub_decrypt pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea \
                pgp_sym_decrypt pgp_sym_decrypt_bytea pgp_sym_encrypt pgp_sym_encrypt_bytea",
        },
        Available {
            name: "uuid-ossp",
            version: "1.1",
            summary: "UUIDs of versions 1, 3, 4 and 5",
            functions: "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 uuid_nil \
                uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
            refused: "",
        },
    ];

    pub fn named(name: &str) -> Option<&'static Available> {
        Available::ALL.iter().find(|own| own.name == name)
    }

    /// The extension that a call by this name needs, and the name without its schema.
    pub fn with_function(called: &str) -> Option<(&'static Available, &str)> {
        // `pg_catalog` has one too, and is searched first.
        let name = called
            .rsplit_once('.')
            .map(|(_, name)| name)
            .or((called != "gen_random_uuid").then_some(called))?;
        let has = |own: &&Available| own.refuses(name) || own.functions.split(' ').any(|own| own == name);
        Available::ALL.iter().find(has).map(|own| (own, name))
    }

    pub fn refuses(&self, function: &str) -> bool {
        self.refused.split(' ').any(|own| own == function)
    }
}

impl Catalog {
    /// The extension in whose schema a call by this name finds its function.
    pub fn extension_with(&self, called: &str) -> Option<&Extension> {
        let (available, _) = Available::with_function(called)?;
        let parts = Vec::from_iter(called.split('.'));
        let found = self.find(&self.search, Space::Extensions, &parts[..parts.len() - 1], available.name);
        Some(found.ok()??.entry.extension()?)
    }
}
