//! Prepared statements, and the cache that a node's sessions share them through.

use std::hash::BuildHasher;
use std::sync::Arc;

use lg_catalog::{Catalog, Column, FullName, Privilege, Search, Table};
use lg_query::{Effort, Literals, Namespace};
use lg_syntax::ast::{self, Data};
use lg_types::{Result, SqlState, TableId, error};
use lg_value::typing::Typer;
use lg_value::{Context, Type, Value};
use lg_wire::Bind;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::activity::shown;
use crate::connection::Untold;
use crate::heading::Heading;
use crate::heavy::LIGHT_TEXT_BYTES;
use crate::program::{Columns, Insert, Point, Program};
use crate::resolve::EnumLiterals;
use crate::run::{Arguments, count_calls};
use crate::session::{Meanings, Session};
use crate::settings;
use crate::syntax::{self, Command, CopyOption};
use crate::system::{Subjects, Viewer, Vocabulary};
use crate::usage::Tally;

const CACHE_BYTES: u64 = 32 << 20;
/// A plan takes at least this many times as much as its text.
const PLAN_BYTES_PER_CHARACTER: usize = 32;

/// Longer statements are seldom repeated.
const MAX_CACHED_BYTES: usize = 32 << 10;

pub struct Statement {
    pub text: Arc<str>,
    /// What other sessions may see of it.
    pub shown: Arc<str>,
    pub params: Vec<Type>,
    /// `None` if it sends no rows, or if that depends on a cursor or another statement.
    pub columns: Option<Arc<Heading>>,
    pub kind: Kind,
    pub tally: Arc<Tally>,
}

impl Statement {
    /// Whether it makes one call that acts, such as an acquire, and does nothing else.
    pub fn is_one_call(&self) -> bool {
        match self.point() {
            Some(Point::Compute(output)) => count_calls(output) == 1,
            point => matches!(point, Some(Point::Lease(..))),
        }
    }

    pub fn point(&self) -> Option<&Point> {
        if let Kind::Planned(planning) = &self.kind { planning.program.point.as_ref() } else { None }
    }

    /// PostgreSQL computes constant expressions once it has the arguments, whether or not a row will reach them.
    pub fn check_constants(&self) -> Result<()> {
        match &self.kind {
            Kind::Planned(Planning { failing_constant: Some(error), .. }) => {
                Err(lg_types::Error::clone(error))
            }
            _ => Ok(()),
        }
    }

    pub fn command(&self) -> Option<&Command> {
        if let Kind::Utility(command) = &self.kind { Some(command) } else { None }
    }

    fn literals(&self) -> Option<&Literals> {
        if let Kind::Planned(planning) = &self.kind { planning.literals.as_ref() } else { None }
    }

    fn new(
        session: &Session,
        text: &str,
        params: Vec<Type>,
        columns: Option<Arc<Heading>>,
        kind: Kind,
    ) -> Arc<Statement> {
        let tally = session.node.usage.tally_of(session.activity.role_oid, session.database, text);
        Arc::new(Statement { text: text.into(), shown: shown(text).into(), params, columns, kind, tally })
    }
}

#[expect(clippy::large_enum_variant, reason = "a box would cost every statement a miss in the caches")]
pub enum Kind {
    Planned(Planning),
    Utility(Command),
    /// Only among a session's prepared statements.
    Shelved(Box<Shelved>),
}

/// What it takes to plan a statement again, without the old catalog that its plan kept alive.
pub struct Shelved {
    labels: EnumLiterals,
    /// That of its [`Literals`].
    context: Option<Context>,
}

impl Kind {
    /// Whether the connection runs it, or takes its rows.
    pub fn needs_connection(&self) -> bool {
        match self {
            Kind::Planned(planning) => matches!(planning.purpose, Purpose::Declare { .. } | Purpose::Copy(_)),
            Kind::Utility(command) => matches!(
                command,
                Command::Empty | Command::Execute { .. } | Command::Fetch { .. } | Command::CopyFrom { .. }
            ),
            Kind::Shelved(_) => false,
        }
    }
}

pub struct Planning {
    pub program: Program,
    pub purpose: Purpose,
    /// What it was planned from.
    pub catalog: Arc<Catalog>,
    search: Search,
    /// See [`Session::unreadable_indexes`].
    pub unreadable: Vec<TableId>,
    /// The plan's own result.
    pub columns: Arc<Heading>,
    pub reliance: Reliance,
    /// What no tablet would refuse.
    pub meanings: Option<Arc<Meanings>>,
    /// It lists tables by name, so it should know the newest.
    pub names_tables: bool,
    pub surveys: Option<Subjects>,
    literals: Option<Literals>,
    failing_constant: Option<Box<lg_types::Error>>,
    /// About how much memory it took to bind. A short text may name a large view.
    bytes: usize,
}

/// How far a plan's answer depends on its catalog being the latest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reliance {
    /// It names nothing, and its calls check for themselves. So a renewal never waits for the catalog.
    None,
    /// For privileges, and for tables whose tablets would refuse an old plan.
    OnTables,
    /// Also for indexes or constraints, which can decide the answer before any such tablet is asked.
    OnAll,
    /// It reads views, or the catalog itself, where even a new name would show.
    OnLatest,
}

/// What becomes of a plan's rows.
pub enum Purpose {
    Send,
    Explain(ast::Explain),
    Declare {
        name: String,
        binary: bool,
        hold: bool,
    },
    Copy(Vec<CopyOption>),
    /// Its one value has a procedure's outputs, which are sent as a row.
    Call,
}

/// A statement with its parameters.
pub struct Bound<'a> {
    pub statement: Arc<Statement>,
    pub arguments: Arguments,
    /// The client's own text, if it was never told the statement's types.
    pub simple: Option<&'a str>,
    /// While its result can still change.
    pub untold: Option<Untold>,
}

impl Bound<'_> {
    /// The columns of its plan, whatever becomes of them.
    pub fn own_columns(&self) -> Arc<Heading> {
        if let Kind::Planned(planning) = &self.statement.kind {
            planning.columns.clone()
        } else {
            Arc::default()
        }
    }
}

/// The text, the declared types, and whose names it has.
type Request<'a> = (&'a str, &'a [Type], &'a Search);

struct Entry {
    declared: Vec<Type>,
    search: Search,
    statement: Arc<Statement>,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<u64, Arc<Entry>> for ByMemory {
    fn weight(&self, _: &u64, entry: &Arc<Entry>) -> u64 {
        let measured = if let Kind::Planned(planning) = &entry.statement.kind { planning.bytes } else { 0 };
        measured.max((100 + entry.statement.text.len()) * PLAN_BYTES_PER_CHARACTER) as u64
    }
}

/// Keyed by a hash, so that a search needs no copy of the text.
pub struct Plans(Cache<u64, Arc<Entry>, ByMemory>);

impl Default for Plans {
    fn default() -> Plans {
        Plans(Cache::with_weighter(64, CACHE_BYTES, ByMemory))
    }
}

/// Each thread of sessions has its own copy of a plan, or its reference counts would pass from core to core.
fn hash(request: Request) -> u64 {
    foldhash::quality::FixedState::default().hash_one((request, tokio::runtime::Handle::current().id()))
}

impl Plans {
    fn get(&self, request: Request) -> Option<Arc<Statement>> {
        let Entry { declared, search, statement } = &*self.0.get(&hash(request))?;
        ((&*statement.text, &declared[..], search) == request).then(|| statement.clone())
    }

    fn insert(&self, request @ (_, declared, search): Request, statement: Arc<Statement>) {
        let entry = Entry { declared: declared.into(), search: search.clone(), statement };
        self.0.insert(hash(request), Arc::new(entry));
    }
}

/// `role` runs the statement, or owns the view that it is `within`. A view reads with its owner's privileges.
fn check_use(
    catalog: &Catalog,
    bound: &lg_query::Bound,
    (role, within): (&str, lg_query::Within),
    relation: &FullName,
    privilege: Privilege,
) -> Result<()> {
    let named = bound.named.of(within, privilege, catalog.oid(relation).unwrap_or_default());
    catalog.check_columns(role, relation, privilege, named)?;
    let Some(view) = catalog.view(relation) else { return Ok(()) };
    let reader = (&*view.access.owner, Some(view.oid));
    view.reads(catalog)
        .iter()
        .try_for_each(|inner| check_use(catalog, bound, reader, inner, Privilege::Select))
}

fn check_copyable(catalog: &Catalog, written: &ast::Name) -> Result<()> {
    let is_no_table = |name: FullName| catalog.has_relation(&name) && catalog.table(&name).is_err();
    if written.relation(catalog).is_ok_and(is_no_table)
        && !Vocabulary::beside(catalog).is_system_table(written)
    {
        return Err(error!(WRONG_OBJECT_TYPE, "cannot copy from \"{written}\", which is not a table")
            .with_detail("Use COPY (SELECT ..) TO."));
    }
    Ok(())
}

/// `data` is the query that `COPY table TO` amounts to.
fn leave_out_generated(table: &Table, data: &mut Data) -> Result<()> {
    let Data::Query(ast::Query { body: ast::Body::Select(select), .. }) = data else { return Ok(()) };
    let (generated, others): (Vec<_>, Vec<_>) =
        table.visible().map(|own| own.1).partition(|own| own.generated.is_some());
    let output = |column: &Column| ast::Output::Expr {
        expr: ast::Expr::Column(ast::Name::new(&column.name)),
        alias: None,
    };
    if let Some(column) = generated.iter().find(|column| select.outputs.contains(&output(column))) {
        return Err(column.not_for_copy());
    } else if !generated.is_empty() && matches!(select.outputs[..], [ast::Output::Star { .. }]) {
        select.outputs = others.into_iter().map(output).collect();
    }
    Ok(())
}

/// Whether a client that was told of the one would read the other rightly.
pub fn same_result(a: Option<&Heading>, b: Option<&Heading>) -> bool {
    fn described(columns: Option<&Heading>) -> impl Iterator<Item = (&String, u32, i32)> {
        columns
            .into_iter()
            .flat_map(|heading| &heading.columns)
            .map(|(name, ty)| (name, ty.oid(), ty.modifier()))
    }
    described(a).eq(described(b))
}

pub fn plan_heading(json: bool) -> Arc<Heading> {
    Arc::new(vec![("QUERY PLAN".into(), if json { Type::Json } else { Type::Text })].into())
}

fn text_column(name: &str) -> (String, Type) {
    (name.into(), Type::Text)
}

impl Session {
    /// `declared` has `Type::Unknown` for the parameters whose types are left to us.
    pub async fn prepare(&mut self, text: &str, declared: &[Type]) -> Result<Arc<Statement>> {
        self.prepare_in(text, declared, None).await
    }

    /// Its dates and times are read in the `earlier` context, or else in the present one.
    async fn prepare_in(
        &mut self,
        text: &str,
        declared: &[Type],
        earlier: Option<&Context>,
    ) -> Result<Arc<Statement>> {
        loop {
            let statement = match self.cached_in(text, declared, earlier) {
                Some(statement) => statement,
                None => Box::pin(self.prepare_anew(text, declared, earlier)).await?,
            };
            if self.doubts(&statement) {
                Box::pin(self.check_for(&statement)).await?;
                if matches!(&statement.kind, Kind::Planned(planning) if !self.plans_from(&planning.catalog)) {
                    continue;
                }
            }
            return Ok(statement);
        }
    }

    /// A statement of the simple protocol.
    pub async fn prepare_simple<'a>(&mut self, text: &'a str) -> Result<Bound<'a>> {
        let statement = self.prepare(text, &[]).await?;
        self.transaction.has_query |= statement.command().is_none();
        if !statement.params.is_empty() {
            return Err(error!(UNDEFINED_PARAMETER, "there is no parameter ${}", statement.params.len()));
        }
        statement.check_constants()?;
        Ok(Bound { statement, arguments: Arguments::default(), simple: Some(text), untold: None })
    }

    /// Reads the parameters that a client gives `statement`.
    pub fn bind(&mut self, statement: Arc<Statement>, bind: &Bind) -> Result<Bound<'static>> {
        self.check_not_failed(statement.command())?;
        self.transaction.has_query |= statement.command().is_none();
        if bind.parameter_count != statement.params.len() {
            let (given, name, needed) = (bind.parameter_count, bind.statement, statement.params.len());
            return Err(error!(
                PROTOCOL_VIOLATION,
                "bind message supplies {given} parameters, but prepared statement \"{name}\" requires {needed}"
            ));
        }
        let mut arguments = Arguments::new(Vec::with_capacity(bind.parameter_count), self.context());
        for (position, (bytes, ty)) in bind.parameters().zip(&statement.params).enumerate() {
            let read = |bytes| {
                Value::read(bytes, bind.parameter_formats.is_binary(position), ty, &arguments.context)
            };
            arguments.params.push(bytes.map_or(Ok(Value::Null), read)?.checked()?);
        }
        self.apply_domains(bind.statement, &mut arguments)?;
        statement.check_constants()?;
        Ok(Bound { statement, arguments, simple: None, untold: None })
    }

    /// So that a script with a mistake in it runs none of its statements.
    pub async fn check_syntax(&self, text: &str) -> Result<()> {
        if self.shared_plan(text, &[]).is_none() {
            self.parse(text).await?;
        }
        Ok(())
    }

    /// Plans `bound` again, for the session's present catalog.
    pub async fn rebind(&mut self, bound: &mut Bound<'_>) -> Result<()> {
        bound.statement = match bound.simple {
            Some(text) => self.prepare_simple(text).await?.statement,
            None if bound.untold.is_some() => {
                self.prepare(&bound.statement.text, &bound.statement.params).await?
            }
            None => self.prepare_again(&bound.statement).await?,
        };
        Ok(())
    }

    /// For a client that was told the columns of `old`.
    pub async fn prepare_again(&mut self, old: &Statement) -> Result<Arc<Statement>> {
        let (respelt, context) = match &old.kind {
            Kind::Planned(planning) => {
                let labels = self.labels_in(old, planning, Some(&self.catalog())).await;
                (labels.respell(&old.text, &self.catalog()), old.literals().map(|read| &read.context))
            }
            Kind::Shelved(own) => (own.labels.respell(&old.text, &self.catalog()), own.context.as_ref()),
            Kind::Utility(_) => (None, None),
        };
        let text = respelt.as_deref().unwrap_or(&old.text);
        let new = self.prepare_in(text, &old.params, context).await?;
        if same_result(new.columns.as_deref(), old.columns.as_deref()) {
            Ok(new)
        } else {
            Err(error!(RESULT_CHANGED, "cached plan must not change result type"))
        }
    }

    /// Looks for them only if an enum's labels may differ in the `new` catalog.
    async fn labels_in(
        &self,
        statement: &Statement,
        planning: &Planning,
        new: Option<&Catalog>,
    ) -> EnumLiterals {
        let old = planning.catalog.searched_by(planning.search.clone());
        if !EnumLiterals::may_change(&statement.text, &old, new) {
            return EnumLiterals::default();
        }
        self.venue.heavy().await;
        // A cancel must not pass for a statement that has none.
        lg_memory::uncharged(|| EnumLiterals::of(&statement.text, &statement.params, &old))
            .unwrap_or_default()
    }

    pub async fn shelved(&self, statement: Arc<Statement>) -> Arc<Statement> {
        let Kind::Planned(planning) = &statement.kind else { return statement };
        let labels = self.labels_in(&statement, planning, None).await;
        let kind =
            Kind::Shelved(Box::new(Shelved { labels, context: statement.literals().map(|own| own.context) }));
        let Statement { text, shown, params, columns, tally, .. } = &*statement;
        let (text, shown, params, columns, tally) =
            (text.clone(), shown.clone(), params.clone(), columns.clone(), tally.clone());
        Arc::new(Statement { text, shown, params, columns, kind, tally })
    }

    fn shares_plan_of(&self, text: &str) -> bool {
        text.len() <= MAX_CACHED_BYTES && self.unreadable_indexes().is_empty()
    }

    /// Whether it would be planned in the same way now.
    pub fn may_run(&self, planning: &Planning) -> bool {
        self.reads_names_as(planning) && planning.unreadable == self.unreadable_indexes()
    }

    /// Whether its names still mean what they did.
    pub fn reads_names_as(&self, Planning { catalog, search, .. }: &Planning) -> bool {
        self.plans_from(catalog) && self.searches_as(search)
    }

    pub fn cached(&mut self, text: &str, declared: &[Type]) -> Option<Arc<Statement>> {
        self.cached_in(text, declared, None)
    }

    fn cached_in(
        &mut self,
        text: &str,
        declared: &[Type],
        earlier: Option<&Context>,
    ) -> Option<Arc<Statement>> {
        self.shared_plan(text, declared).filter(|statement| {
            statement.literals().is_none_or(|read| read.are_the_same_in(&self.context_or(earlier)))
        })
    }

    fn context_or(&mut self, earlier: Option<&Context>) -> Context {
        earlier.copied().unwrap_or_else(|| self.context())
    }

    fn shared_plan(&self, text: &str, declared: &[Type]) -> Option<Arc<Statement>> {
        let known = self.node.store.known();
        let usable = self.shares_plan_of(text) && self.plans_from(&known.catalog);
        usable.then(|| known.plans.get((text, declared, &self.search())))?
    }

    fn cache(&self, catalog: &Arc<Catalog>, text: &str, declared: &[Type], statement: Arc<Statement>) {
        let known = self.node.store.known();
        if self.shares_plan_of(text) && Arc::ptr_eq(&known.catalog, catalog) {
            known.plans.insert((text, declared, &self.search()), statement);
        }
    }

    async fn parse(&self, text: &str) -> Result<Command> {
        self.venue.heavy_if(text.len() > LIGHT_TEXT_BYTES).await;
        syntax::parse(text)
    }

    async fn prepare_anew(
        &mut self,
        text: &str,
        declared: &[Type],
        earlier: Option<&Context>,
    ) -> Result<Arc<Statement>> {
        loop {
            let (command, catalog) = (self.parse(text).await?, self.catalog());
            // These may hold a password.
            let keep = !matches!(command, Command::Admin(_));
            self.check_not_failed(Some(&command))?;
            match self.statement(text, command, declared, earlier, &catalog).await {
                Ok(statement) if keep => {
                    self.cache(&catalog, text, declared, statement.clone());
                    return Ok(statement);
                }
                Err(error) if self.may_be_outdated(&error, &catalog).await? => {}
                result => return result,
            }
        }
    }

    /// Binds on this thread if that is brief.
    async fn bound(
        &self,
        data: &Data,
        declared: &[Type],
        namespace: Namespace<'_>,
    ) -> Result<lg_query::Bound> {
        let bound = match namespace.statement(data, declared, Effort::Brief) {
            Err(error) if error.state == SqlState::STATEMENT_TOO_COMPLEX => {
                self.venue.heavy().await;
                namespace.statement(data, declared, Effort::Full)?
            }
            bound => bound?,
        };
        crate::resolve::check_written_names(namespace.catalog, data)?;
        self.check_schemas(&bound, namespace.catalog)?;
        self.check_privileges(&bound, namespace.catalog).map(|()| bound)
    }

    /// Binds the query of a definition, in the present catalog. A constant that fails matters only if it `runs` now.
    pub async fn bound_query(
        &mut self,
        query: &ast::Query,
        runs: bool,
    ) -> Result<(lg_query::Bound, Option<Arc<Meanings>>)> {
        self.bind_query(query, runs, false).await
    }

    /// A query that `is_stored` had its names looked up when it was defined, so it needs no right to their schemas.
    pub async fn bind_query(
        &mut self,
        query: &ast::Query,
        runs: bool,
        is_stored: bool,
    ) -> Result<(lg_query::Bound, Option<Arc<Meanings>>)> {
        self.venue.heavy().await;
        let system = Viewer::of(self);
        let mut bound = system.namespace().query(query)?;
        if !is_stored {
            self.check_schemas(&bound, system.namespace().catalog)?;
        }
        // What an owner has revoked from itself counts when a view is read.
        bound.relations.retain(|relation| runs || !system.namespace().catalog.owns(&self.role, relation));
        self.check_privileges(&bound, system.namespace().catalog)?;
        system.failing_constant().filter(|_| runs).map_or(Ok(()), |error| Err(*error))?;
        if let Some(subjects) = system.subjects().filter(|_| runs) {
            self.survey(subjects).await;
        }
        let meanings = Meanings::of(&bound, system.namespace().catalog);
        bound.read_literals(|| self.context()).map(|_| (bound, meanings))
    }

    fn check_privileges(&self, bound: &lg_query::Bound, catalog: &Catalog) -> Result<()> {
        let check = |relation, privilege| check_use(catalog, bound, (&self.role, None), relation, privilege);
        for (relation, privilege) in &bound.privileges {
            check(relation, *privilege)?;
            catalog.check_schema(&self.role, relation.schema, Privilege::Usage)?;
        }
        let mut routines = bound.routines.iter().filter_map(|&oid| catalog.routine_numbered(oid));
        routines.try_for_each(|routine| self.check_not_withdrawn(routine))?;
        bound.relations.iter().try_for_each(|relation| check(relation, Privilege::Select))
    }

    fn check_schemas(&self, bound: &lg_query::Bound, catalog: &Catalog) -> Result<()> {
        let mut named =
            bound.type_schemas.iter().copied().chain(bound.relations.iter().map(|own| own.schema));
        named.try_for_each(|schema| catalog.check_schema(&self.role, schema, Privilege::Usage))
    }

    /// The insert that `COPY FROM` amounts to, and the columns that its data must have.
    pub fn copy_from(&self, table: &ast::Name, columns: &[String]) -> Result<(Insert, Columns)> {
        let system = Viewer::of(self);
        let (namespace, catalog) = (system.namespace(), system.namespace().catalog);
        let stored = match namespace.table_to_write(table) {
            // A backup has the rows of materialized views too.
            Err(error) if error.state == SqlState::WRONG_OBJECT_TYPE && self.is_restoring()? => {
                catalog.table(&table.relation(catalog)?).or(Err(error))?
            }
            found => found?,
        };
        let given = stored
            .visible()
            .filter(|(_, own)| columns.contains(&own.name) || columns.is_empty() && own.generated.is_none());
        catalog.check_columns(
            &self.role,
            &stored.name,
            Privilege::Insert,
            given.map(|(position, _)| position),
        )?;
        catalog.check_schema(&self.role, stored.name.schema, Privilege::Usage)?;
        if !self.is_restoring()? {
            return Insert::of_given(namespace, stored, columns);
        }
        // And the values of generated columns, which their expressions may no longer give. Its rows have met their triggers.
        let mut plain = lg_catalog::Table { triggers: Vec::new(), ..lg_catalog::Table::clone(stored) };
        plain
            .columns
            .iter_mut()
            .filter(|own| columns.contains(&own.name))
            .for_each(|own| own.generated = None);
        // A cast in an index or a generated column must not test them against rules that may be newer.
        let mut lax = catalog.clone();
        for own in catalog.entries().filter_map(lg_catalog::Entry::user_type) {
            if let Some(mut domain) = own.domain().cloned() {
                (domain.checks, domain.value.not_null) = Default::default();
                let values = lg_catalog::Values::Domain(domain.into());
                lax.put(lg_catalog::UserType { values, ..lg_catalog::UserType::clone(own) });
            }
        }
        Insert::of_given(lg_query::Namespace { catalog: &lax, ..namespace }, &plain.into(), columns)
    }

    async fn statement(
        &mut self,
        text: &str,
        command: Command,
        declared: &[Type],
        earlier: Option<&Context>,
        catalog: &Arc<Catalog>,
    ) -> Result<Arc<Statement>> {
        let (mut data, purpose): (Box<Data>, _) = match command {
            Command::Data(data) => (data, Purpose::Send),
            Command::Call(data) => (data, Purpose::Call),
            Command::Explain { how, data } => (data, Purpose::Explain(how)),
            Command::Declare { name, binary, hold, data } => {
                let locks = matches!(&*data, Data::Query(query) if !query.locks.is_empty());
                syntax::refuse([(hold && locks, "a cursor WITH HOLD that has FOR UPDATE or FOR SHARE")])?;
                (data, Purpose::Declare { name, binary, hold })
            }
            Command::CopyTo { table, mut data, options } => {
                let catalog = &catalog.searched_by(self.search());
                table.iter().try_for_each(|table| check_copyable(catalog, table))?;
                if let Some(Ok(table)) = table.map(|written| catalog.table(&written.relation(catalog)?)) {
                    leave_out_generated(table, &mut data)?;
                }
                (data, Purpose::Copy(options))
            }
            utility => {
                let columns = match &utility {
                    Command::Show(Some(name)) => Some(vec![text_column(settings::heading(name))]),
                    Command::Show(None) => Some(["name", "setting", "description"].map(text_column).into()),
                    _ => None,
                };
                let (params, columns) = (
                    Typer { params: declared.into(), ..Typer::default() }.finish(),
                    columns.map(|own| Arc::new(own.into())),
                );
                return Ok(Statement::new(self, text, params, columns, Kind::Utility(utility)));
            }
        };
        let declared = &syntax::without_void(&mut data, declared, matches!(purpose, Purpose::Call));
        self.transaction.has_query = true;
        let (system, held_before) = (Viewer::with(self, catalog), lg_memory::held());
        let declared = Vec::from_iter(declared.iter().map(|ty| catalog.refreshed(ty)));
        let mut bound = self.bound(&data, &declared, system.namespace()).await?;
        let literals = bound.read_literals(|| self.context_or(earlier))?;
        // Drivers remember what a number stands for, and a change that is undone leaves its numbers to the next.
        let origins = if self.transaction.draft.is_some() { Vec::new() } else { bound.origins.clone() };
        let params = bound.params.clone();
        let own = bound.columns.clone().map(|columns| Arc::new(Heading { columns, origins }));
        syntax::refuse([(
            !bound.writes.is_empty() && matches!(purpose, Purpose::Declare { .. }),
            "a cursor with a write in its WITH",
        )])?;
        let reads_views = bound.relations.iter().any(|name| catalog.view(name).is_some());
        let has_indexes = bound.tables.iter().any(|table| !table.indexes.is_empty());
        let columns = match purpose {
            Purpose::Send => own.clone(),
            Purpose::Call => match bound.columns.as_deref() {
                Some([(_, Type::Record(outputs))]) => {
                    Some(Arc::new(Vec::from_iter(outputs.names().zip(outputs.to_vec())).into()))
                }
                _ => None,
            },
            Purpose::Explain(how) => Some(plan_heading(how.json)),
            _ if own.is_none() => {
                return Err(error!(
                    FEATURE_NOT_SUPPORTED,
                    "a cursor or COPY needs a statement that returns rows"
                ));
            }
            _ => None,
        };
        let (unreadable, meanings) = (self.unreadable_indexes(), Meanings::of(&bound, catalog));
        let names_routines = !bound.routines.is_empty();
        let program = Program::new(bound, catalog, &unreadable)?;
        let reliance = match &program.point {
            _ if reads_views || system.shows_catalog() => Reliance::OnLatest,
            _ if names_routines => Reliance::OnAll,
            Some(Point::Compute(_)) if system.names_definition() => Reliance::OnTables,
            Some(Point::Compute(_) | Point::Lease(..)) => Reliance::None,
            Some(Point::Read { .. } | Point::Change { .. }) => Reliance::OnTables,
            None if has_indexes || program.write_command.is_some() => Reliance::OnAll,
            None => Reliance::OnTables,
        };
        let planning = Planning {
            program,
            unreadable,
            purpose,
            catalog: catalog.clone(),
            search: self.search(),
            columns: own.unwrap_or_default(),
            reliance,
            meanings: meanings.filter(|_| matches!(reliance, Reliance::OnAll | Reliance::OnLatest)),
            names_tables: system.names_tables(),
            surveys: system.subjects(),
            literals,
            failing_constant: system.failing_constant(),
            bytes: lg_memory::held().saturating_sub(held_before),
        };
        lg_memory::reserve(0)?;
        Ok(Statement::new(self, text, params, columns, Kind::Planned(planning)))
    }

    /// The indexes that disagree with its snapshot, which it keeps up but cannot read through. It has built them from
    /// newer rows, or has filled a key of theirs or of their table that the snapshot still gives to another row.
    pub fn unreadable_indexes(&self) -> Vec<TableId> {
        if self.transaction.isolation() != lg_txn::Isolation::RepeatableRead {
            return Vec::new();
        }
        let mut all = self.transaction.draft.as_ref().map_or(Vec::new(), |draft| draft.created.clone());
        for storage in self.txn.tables_past_snapshot() {
            match self.catalog().table_in(storage).filter(|table| table.id == storage) {
                Some(table) => all.extend(table.indexes.iter().map(|index| index.id)),
                None => all.push(storage),
            }
        }
        all
    }
}
