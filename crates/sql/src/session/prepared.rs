//! A session's prepared statements, by name.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use lg_catalog::{Catalog, Oid, Search};
use lg_threads::prefetch::Lines;
use lg_types::{Result, error};
use lg_value::Coercion;
use lg_value::typing::Typer;
use smallvec::SmallVec;

use super::Session;
use super::kept::Kept;
use crate::driver::{Attempt, Executor};
use crate::heavy::{LIGHT_ROWS, LIGHT_TEXT_BYTES};
use crate::run::Arguments;
use crate::statement::{Kind, Statement};
use crate::system::Vocabulary;

/// How much of the list is prefetched: two dozen statements.
const ACTIVE_BYTES: usize = 1024;

#[derive(Default)]
pub struct Prepared {
    /// One sorted list with short names in it, since that can be prefetched and a hash table cannot.
    all: Vec<(Name, Arc<Statement>)>,
    /// The parameters that are of domains, with their positions. A plan knows only their base types.
    domains: BTreeMap<String, Vec<(usize, Oid)>>,
    /// What the last plan was made from. The others are of the same, or are shelved.
    catalog: Weak<Catalog>,
    claim: Option<Arc<Kept>>,
    lack_claim: bool,
}

type Name = SmallVec<[u8; 24]>;

impl Prepared {
    /// The unnamed statement sorts last, where it is cheap to replace.
    fn position(&self, name: &str) -> Result<usize, usize> {
        self.all.binary_search_by_key(&Reverse(name.as_bytes()), |(own, _)| Reverse(own))
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn get(&self, name: &str) -> Option<&Arc<Statement>> {
        Some(&self.all[self.position(name).ok()?].1)
    }

    /// Whether [`Session::claim_or_shelve`] is due.
    pub fn lack_claim(&self) -> bool {
        self.lack_claim
    }

    fn new_catalog_of<'a>(&self, statement: &'a Statement) -> Option<&'a Arc<Catalog>> {
        let Kind::Planned(planning) = &statement.kind else { return None };
        Some(&planning.catalog).filter(|own| Arc::as_ptr(own) != self.catalog.as_ptr())
    }

    pub fn insert(&mut self, name: &str, statement: Arc<Statement>) {
        if let Some(catalog) = self.new_catalog_of(&statement) {
            (self.catalog, self.claim, self.lack_claim) = (Arc::downgrade(catalog), None, true);
        }
        match self.position(name) {
            Ok(position) => self.all[position].1 = statement,
            Err(position) => self.all.insert(position, (name.as_bytes().into(), statement)),
        }
    }

    pub fn remove(&mut self, name: &str) -> Option<Arc<Statement>> {
        self.domains.remove(name);
        Some(self.all.remove(self.position(name).ok()?).1)
    }

    pub fn remove_named(&mut self) {
        self.domains.retain(|name, _| name.is_empty());
        self.all.retain(|(name, _)| name.is_empty());
    }

    pub fn prefetch(&self) {
        Lines::of(&self.all[..]).first(ACTIVE_BYTES).prefetch();
    }
}

impl Statement {
    pub fn inferred_domains(&self) -> &[(usize, Oid)] {
        if let Kind::Planned(planning) = &self.kind { &planning.program.param_domains } else { &[] }
    }
}

impl Session {
    pub(super) async fn put_statement(&mut self, name: &str, statement: Arc<Statement>) {
        let is_new = self.statements.new_catalog_of(&statement).is_some();
        self.statements.insert(name, statement);
        if is_new {
            Box::pin(self.shelve_others()).await;
        }
    }

    /// Comes before the session idles, since the catalog of its plans may then grow old.
    pub async fn claim_or_shelve(&mut self) {
        self.statements.claim = self.statements.catalog.upgrade().and_then(|own| self.claim(&own));
        if self.statements.claim.is_none() {
            self.statements.catalog = Weak::new();
        }
        self.shelve_others().await;
        self.statements.lack_claim = false;
    }

    async fn shelve_others(&mut self) {
        for place in 0..self.statements.all.len() {
            let statement = self.statements.all[place].1.clone();
            if self.statements.new_catalog_of(&statement).is_some() {
                self.venue.heavy_if(place >= LIGHT_ROWS || statement.text.len() > LIGHT_TEXT_BYTES).await;
                self.statements.all[place].1 = self.shelved(statement).await;
            }
        }
    }

    pub fn domains_among(&self, types: &[Oid]) -> Vec<(usize, Oid)> {
        let is_domain =
            |oid| oid >= lg_catalog::FIRST_OID && self.catalog().domains(Some(oid)).next().is_some();
        types.iter().copied().enumerate().filter(|(_, oid)| is_domain(*oid)).collect()
    }

    /// Call for a statement that has just been kept.
    pub fn note_declared_types(&mut self, statement: &str, types: &[Oid]) {
        let mut domains = self.domains_among(types);
        domains.extend(self.statements.get(statement).into_iter().flat_map(|own| own.inferred_domains()));
        self.statements.domains.extend((!domains.is_empty()).then(|| (statement.into(), domains)));
    }

    pub fn has_domains(&self, statement: &str) -> bool {
        self.statements.domains.contains_key(statement)
    }

    /// Rounds and checks the parameters that are of domains. On the serving thread, a slow check fails with `TOO_COSTLY`.
    pub fn apply_domains(&mut self, statement: &str, arguments: &mut Arguments) -> Result<()> {
        for (position, oid) in self.statements.domains.get(statement).cloned().unwrap_or_default() {
            let catalog = self.catalog().searched_by(Search { role: None, ..self.search() });
            let dropped =
                || error!(UNDEFINED_OBJECT, "the type of parameter ${} has been dropped", position + 1);
            let (own, domain) = catalog.domains(Some(oid)).next().ok_or_else(dropped)?;
            let checks = catalog
                .domains(Some(oid))
                .flat_map(|(_, own)| own.checks.iter().map(move |check| (own, check)));
            let length: usize = checks.map(|(own, check)| check.sql(&catalog, &own.as_table()).len()).sum();
            self.check_has_time(length > LIGHT_TEXT_BYTES || arguments.are_heavy())?;
            let (ty, cast) = (own.ty(), lg_syntax::expression(&format!("value::{}", own.sql(&catalog)))?);
            let cast = Vocabulary::beside(&catalog).scalar(
                &mut Typer::default(),
                Some(&domain.as_table()),
                &cast,
                "parameters",
            )?;
            self.check_has_time(cast.may_be_slow())?;
            let given = std::mem::take(&mut arguments.params[position]);
            let row = [given.cast(&ty.unlimited(), &ty, Coercion::Assignment, &arguments.context)?];
            let executor = Executor { session: self, attempt: &mut Attempt::default() };
            arguments.params[position] = executor.compute(&cast, arguments.over(&row))?;
        }
        Ok(())
    }

    fn check_has_time(&self, may_be_slow: bool) -> Result<()> {
        if may_be_slow && !self.venue.is_heavy() {
            return Err(error!(TOO_COSTLY, "a parameter's domain has a slow check"));
        }
        Ok(())
    }
}
