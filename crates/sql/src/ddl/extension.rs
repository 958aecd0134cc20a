//! `CREATE EXTENSION`.

use lg_catalog::{Available, Extension};
use lg_syntax::ast::CreateExtension;
use lg_types::{Error, Result, error};

use super::Editor;
use crate::syntax::refuse;

impl Editor<'_> {
    pub(super) fn create_extension(&mut self, create: &CreateExtension) -> Result<()> {
        let CreateExtension { name, if_not_exists, schema, version } = create;
        // Every database has the language.
        if name == "plpgsql" || self.catalog.extension(name).is_some() {
            return self
                .missing(error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists"), *if_not_exists);
        }
        let available = Available::named(name)
            .ok_or_else(|| Error::unsupported(format_args!("the extension \"{name}\"")))?;
        refuse([(
            version.as_ref().is_some_and(|own| own != available.version),
            "this version of the extension",
        )])?;
        let name = self.catalog.place(schema.as_slice(), name)?;
        self.check_may_create(name.schema)?;
        let (oid, access) = (self.new_oid(), self.own_access());
        self.catalog.put(Extension { oid, name, access, comments: Default::default() });
        Ok(())
    }
}
