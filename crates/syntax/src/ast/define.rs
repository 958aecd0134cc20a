//! Statements that define tables, indexes, views and sequences.
//!
//! What the catalog keeps (a view's query, a check, a default) is held as [`Written`] text.

use lg_catalog::{KeyRules, OnCommit, PatternClass, Timing};
use lg_types::{Error, error};
use lg_value::key::Order;

use super::{CreateDomain, CreateExtension, Expr, Name, ObjectKind, Preset, Query, TypeChange, TypeName};

/// An expression or query that is known to parse, from its first token to its last.
pub type Written = String;

#[derive(Clone, Debug, PartialEq)]
pub enum Define {
    CreateTable(CreateTable),
    CreateIndex(CreateIndex),
    CreateView(CreateView),
    /// `table` has no query of its own.
    CreateMaterializedView {
        table: CreateTable,
        query: Written,
    },
    /// `CONCURRENTLY` leaves no trace, since no refresh keeps readers out.
    Refresh {
        view: Name,
        skips_data: bool,
    },
    DiscardTemporary,
    /// The owner is the session's role unless one is named, and the schema's name that of its owner.
    CreateSchema {
        name: Option<String>,
        owner: Option<String>,
        if_not_exists: bool,
    },
    CreateDatabase {
        name: String,
        owner: Option<String>,
        letters: Option<lg_value::Letters>,
    },
    /// `ALTER DATABASE .. LC_CTYPE`, which PostgreSQL lacks.
    SetLetters {
        database: String,
        letters: lg_value::Letters,
    },
    ConfigureDatabase {
        name: String,
        preset: Preset,
    },
    SetSchema {
        kind: RelationKind,
        name: Name,
        if_exists: bool,
        schema: String,
    },
    CreateSequence {
        name: Name,
        if_not_exists: bool,
        options: Vec<SequenceOption>,
    },
    AlterTable {
        name: Name,
        if_exists: bool,
        changes: Vec<TableChange>,
    },
    AlterSequence {
        name: Name,
        if_exists: bool,
        options: Vec<SequenceOption>,
    },
    /// `RENAME TO` of an index, a view or a sequence.
    Rename {
        kind: RelationKind,
        name: Name,
        if_exists: bool,
        to: String,
    },
    /// `OWNER TO` of a view or sequence. `None` is the session's role.
    SetOwner {
        kind: RelationKind,
        name: Name,
        if_exists: bool,
        owner: Option<String>,
    },
    /// `CREATE INDEX`, `DROP INDEX` or `REINDEX`, with that word.
    Concurrently(Box<Define>),
    Reindex {
        table: Name,
    },
    Truncate {
        tables: Vec<Name>,
        restart_identity: bool,
        cascade: bool,
    },
    Drop {
        kind: RelationKind,
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    CreateEnum {
        name: Name,
        labels: Vec<String>,
    },
    CreateComposite {
        name: Name,
        fields: Vec<(String, TypeName)>,
    },
    CreateDomain(CreateDomain),
    CreateExtension(CreateExtension),
    CreatePublication(super::CreatePublication),
    AlterPublication {
        name: Name,
        change: super::PublicationChange,
    },
    CreateRoutine(super::CreateRoutine),
    AlterRoutine {
        name: super::RoutineName,
        change: super::RoutineChange,
    },
    DropRoutines {
        kind: super::RoutineKind,
        names: Vec<super::RoutineName>,
        if_exists: bool,
        cascade: bool,
    },
    Trigger {
        name: String,
        table: Name,
        change: super::TriggerChange,
    },
    AlterType {
        kind: ObjectKind,
        name: Name,
        change: TypeChange,
    },
    /// For a database, `cascade` is `FORCE`.
    DropObjects {
        kind: ObjectKind,
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    Comment {
        on: Commented,
        /// Never empty.
        text: Option<String>,
    },
}

/// A column, a constraint or a trigger comes after its relation.
#[derive(Clone, Debug, PartialEq)]
pub enum Commented {
    Relation(RelationKind, Name),
    Column(Name, String),
    Constraint(Name, String),
    Trigger(Name, String),
    Role(String),
    Object(ObjectKind, Name),
    Routine(super::RoutineName),
}

impl Define {
    pub fn concurrently_if(self, written: bool) -> Define {
        if written { Define::Concurrently(Box::new(self)) } else { self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RelationKind {
    Table,
    Index,
    View,
    Sequence,
    MaterializedView,
}

impl RelationKind {
    pub fn noun(self) -> &'static str {
        ["table", "index", "view", "sequence", "materialized view"][self as usize]
    }

    /// For a relation of another kind.
    pub fn mismatch(self, name: &str) -> Error {
        let article = if self == RelationKind::Index { "an" } else { "a" };
        error!(WRONG_OBJECT_TYPE, "\"{name}\" is not {article} {}", self.noun())
    }
}

/// `UNLOGGED` is a hint, and leaves no trace.
#[derive(Clone, Debug, PartialEq)]
pub struct CreateTable {
    pub name: Name,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition>,
    /// Those of the table and of its columns, in the order in which they are written.
    pub constraints: Vec<Constraint>,
    pub options: Vec<StorageOption>,
    /// `AS query`. There are no columns or constraints then.
    pub query: Option<Box<Query>>,
    /// For the first of that query's columns.
    pub headings: Vec<String>,
    /// `WITH NO DATA`.
    pub skips_data: bool,
    pub on_commit: OnCommit,
    pub likes: Vec<Like>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Like {
    /// How many of the listed columns come before its own.
    pub place: usize,
    pub model: Name,
    /// A bit for each of [`Like::PARTS`].
    pub included: u16,
}

impl Like {
    pub const PARTS: [&str; 9] = [
        "comments",
        "compression",
        "constraints",
        "defaults",
        "generated",
        "identity",
        "indexes",
        "statistics",
        "storage",
    ];
    pub const ALL: u16 = (1 << Like::PARTS.len()) - 1;

    pub fn bit(part: &str) -> u16 {
        Like::PARTS.iter().position(|own| *own == part).map_or(0, |at| 1 << at)
    }

    pub fn includes(&self, part: &str) -> bool {
        self.included & Like::bit(part) != 0
    }
}

impl CreateTable {
    pub fn named(name: Name) -> CreateTable {
        let (if_not_exists, columns, constraints, options, query, headings, skips_data, on_commit, likes) =
            Default::default();
        CreateTable {
            name,
            if_not_exists,
            columns,
            constraints,
            options,
            query,
            headings,
            skips_data,
            on_commit,
            likes,
        }
    }
}

/// An item of `WITH (..)` or `SET (..)`, and its value: `true` if it has none. `RESET` gives `None`.
pub type StorageOption = (String, Option<String>);

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnDefinition {
    pub name: String,
    /// May be `serial` or its kin.
    pub ty: TypeName,
    pub options: Vec<ColumnOption>,
    pub not_null_name: Option<String>,
}

/// What follows a column's type, but for a key or a check, which is a [`Constraint`].
#[derive(Clone, Debug, PartialEq)]
pub enum ColumnOption {
    Null,
    NotNull,
    Default(Written),
    Identity(Identity),
    /// `GENERATED ALWAYS AS (..) STORED`
    Generated(Written),
    Collate(Name),
}

/// `GENERATED .. AS IDENTITY`.
#[derive(Clone, Debug, PartialEq)]
pub struct Identity {
    pub always: bool,
    pub options: Vec<SequenceOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Constraint {
    pub name: Option<String>,
    pub rule: Rule,
}

/// A key that follows a column lists that column.
#[derive(Clone, Debug, PartialEq)]
pub enum Rule {
    PrimaryKey(Vec<String>),
    Unique(IndexShape),
    /// Without its parentheses.
    Check {
        condition: Written,
        is_not_valid: bool,
    },
    ForeignKey(ForeignKey),
}

#[derive(Clone, Debug, PartialEq)]
pub struct ForeignKey {
    pub columns: Vec<String>,
    pub parent: Name,
    /// With none, it refers to the primary key.
    pub parent_columns: Vec<String>,
    /// The list after `ON DELETE SET NULL` or `SET DEFAULT`.
    pub set_columns: Vec<String>,
    pub rules: KeyRules,
}

/// `USING btree` or `hash` leaves no trace.
#[derive(Clone, Debug, PartialEq)]
pub struct CreateIndex {
    pub name: Option<String>,
    pub if_not_exists: bool,
    pub unique: bool,
    pub table: Name,
    pub shape: IndexShape,
    pub options: Vec<StorageOption>,
}

/// What an index or a unique constraint holds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct IndexShape {
    pub keys: Vec<IndexKey>,
    pub included: Vec<String>,
    pub predicate: Option<Written>,
    /// `NULLS NOT DISTINCT`.
    pub nulls_clash: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct IndexKey {
    pub value: Indexed,
    pub class: Option<PatternClass>,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Indexed {
    Column(String),
    /// In one pair of parentheses, unless it is a name or a call.
    Computed(Written),
}

impl IndexShape {
    pub fn of(columns: Vec<String>) -> IndexShape {
        let key = |name| IndexKey { value: Indexed::Column(name), class: None, order: Order::default() };
        IndexShape { keys: columns.into_iter().map(key).collect(), ..IndexShape::default() }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct CreateView {
    pub name: Name,
    pub or_replace: bool,
    pub columns: Vec<String>,
    pub query: Written,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TableChange {
    AddColumn {
        column: ColumnDefinition,
        constraints: Vec<Constraint>,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameColumn {
        name: String,
        to: String,
    },
    AlterColumn {
        name: String,
        change: ColumnChange,
    },
    AddConstraint(Constraint),
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameConstraint {
        name: String,
        to: String,
    },
    Rename {
        to: String,
    },
    SetOptions(Vec<StorageOption>),
    /// `ENABLE` or `DISABLE TRIGGER`, with `ALL` or else `USER`.
    SwitchTriggers {
        enable: bool,
        all: bool,
    },
    SwitchTrigger(String, lg_catalog::Switch),
    ValidateConstraint(String),
    AlterConstraint {
        name: String,
        timing: Timing,
    },
    /// `None` is the session's role.
    SetOwner(Option<String>),
}

impl TableChange {
    /// Those that it adds.
    pub fn constraints(&self) -> &[Constraint] {
        match self {
            TableChange::AddColumn { constraints, .. } => constraints,
            TableChange::AddConstraint(constraint) => std::slice::from_ref(constraint),
            _ => &[],
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ColumnChange {
    SetNotNull,
    DropNotNull,
    SetDefault(Written),
    DropDefault,
    SetType { ty: TypeName, using: Option<Expr> },
    AddIdentity(Identity),
}

/// `NO CYCLE` is always so, and leaves no trace.
#[derive(Clone, Debug, PartialEq)]
pub enum SequenceOption {
    Type(TypeName),
    Increment(i64),
    /// `None` is `NO MINVALUE`.
    Min(Option<i64>),
    Max(Option<i64>),
    Start(i64),
    Restart(Option<i64>),
    Cache(i64),
    /// `SEQUENCE NAME`, of an identity column's sequence.
    Name(Name),
    /// A table and its column, or `NONE`.
    OwnedBy(Option<(Name, String)>),
}
