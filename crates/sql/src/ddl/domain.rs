//! A domain's default and constraints.

use lg_catalog::{Check, Domain, Table, Values};
use lg_syntax::ast::{self, ColumnOption, CreateDomain, DomainChange};
use lg_types::{Result, error};

use super::{Editor, check_name, free_name};
use crate::syntax::refuse;

impl Editor<'_> {
    pub(super) async fn create_domain(
        &mut self,
        CreateDomain { name, value, constraints }: &CreateDomain,
    ) -> Result<()> {
        if value
            .options
            .iter()
            .any(|own| matches!(own, ColumnOption::Identity(_) | ColumnOption::Generated(_)))
        {
            return Err(error!(FEATURE_NOT_SUPPORTED, "specifying GENERATED not supported for domains"));
        }
        // Unlike a column, it cannot be `serial`.
        self.column_type(&value.ty)?;
        let mut table = Table::new(0, self.new_name(name)?);
        self.define_column(&mut table, value)?;
        let mut domain = Domain { value: table.columns.remove(0), checks: Vec::new() };
        if let (None, Some((_, base))) =
            (&domain.value.default, self.catalog.domains(domain.value.domain).next())
        {
            domain.value.default.clone_from(&base.value.default);
        }
        constraints.iter().try_for_each(|own| self.constrain_domain(&name.name, &mut domain, own))?;
        self.create_type(name, Values::Domain(domain.into())).await
    }

    fn constrain_domain(
        &mut self,
        of: &str,
        domain: &mut Domain,
        constraint: &ast::Constraint,
    ) -> Result<()> {
        let ast::Rule::Check { condition: written, is_not_valid } = &constraint.rule else {
            return Err(error!(SYNTAX_ERROR, "keys are not possible for domains"));
        };
        crate::syntax::refuse([(*is_not_valid, "a domain's constraint with NOT VALID")])?;
        let is_taken = |name: &str| domain.checks.iter().any(|check| check.name == name);
        let name = constraint.name.clone().unwrap_or_else(|| free_name(&[of], "check", is_taken));
        check_name(&name)?;
        if is_taken(&name) {
            return Err(error!(DUPLICATE_OBJECT, "constraint \"{name}\" for domain \"{of}\" already exists"));
        }
        let (condition, columns) = self.resolver()?.check(written, &domain.as_table())?;
        // Such checks could come to need each other.
        let casts =
            condition.types_and_functions().any(|oid| self.catalog.domains(Some(oid)).next().is_some());
        refuse([(casts, "a cast to a domain in a domain's check")])?;
        domain.checks.push(Check { oid: self.new_oid(), name, condition, columns, is_not_valid: false });
        // PostgreSQL tests them in this order.
        domain.checks.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(())
    }

    pub(super) fn change_domain(
        &mut self,
        of: &str,
        domain: &mut Domain,
        change: &DomainChange,
    ) -> Result<()> {
        match change {
            DomainChange::Default(None) => domain.value.default = None,
            DomainChange::Default(Some(written)) => self.set_default(&mut domain.value, written)?,
            DomainChange::NotNull(not_null) => domain.value.not_null = *not_null,
            DomainChange::AddConstraint(constraint) => {
                let older = Vec::from_iter(domain.checks.iter().map(|own| own.oid));
                self.constrain_domain(of, domain, constraint)?;
                let added = domain.checks.iter().filter(|own| !older.contains(&own.oid));
                self.check_may_compute(added.map(|own| &own.condition))?
            }
            DomainChange::DropConstraint { name, if_exists } => {
                if domain.checks.extract_if(.., |check| check.name == *name).count() == 0 {
                    let absent =
                        error!(UNDEFINED_OBJECT, "constraint \"{name}\" of domain \"{of}\" does not exist");
                    self.missing(absent, *if_exists)?
                }
            }
        }
        Ok(())
    }
}
