//! Compares our parser with PostgreSQL's, on seeded statements and on damaged copies of them.
//!
//! `cargo test --release -p lg-syntax --features oracle --test oracle` needs libclang. `SEEDS` sets how
//! many statements are drawn, and `SCRIPTS` names a folder of SQL files to compare as well.

mod command;
mod define;
mod expr;
mod generate;
mod postgres;
mod query;
mod routine;
mod trigger;
mod user_type;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use fastrand::Rng;
use lg_syntax::ast::{Admin, Command};
use lg_types::SqlState;
use regex::Regex;

use self::generate::{Generator, spell};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Agreement {
    SameTree,
    /// It is valid, and we say which feature we lack.
    Refused,
    /// PostgreSQL's grammar takes it, and we give an error that its later stages would.
    EarlyError,
    SameMistake,
    /// Both reject it, but for different reasons or at different places.
    OtherMistake,
    /// The oracle is patched to take a parameter wherever PostgreSQL takes a literal, and with junk after it.
    Unjudged,
}

/// PostgreSQL gives these `42601` too, after it has parsed.
const LATER_MISTAKES: &[&str] = &[
    "conflicting or redundant options",
    "number of columns does not match number of values",
    "requires a Boolean value",
    "OWNED BY takes table.column or NONE",
    "too many dotted names",
    "must specify unqualified relation names",
    "misplaced",
    "column name must be qualified",
    "unrecognized option",
    "RESET must not include values",
];

/// Without spans, and without `pg_catalog`, which PostgreSQL also adds by itself.
fn printed(command: &Command) -> String {
    static NOISE: LazyLock<Regex> = LazyLock::new(|| {
        let spans = r"Span \{ start: \d+, end: \d+ \}";
        Regex::new(&format!(r#"{spans}|\\*"pg_catalog\\*""#)).unwrap()
    });
    // PostgreSQL keeps an integer as its value, and a longer number as its digits.
    static ZEROS: LazyLock<Regex> = LazyLock::new(|| Regex::new(r#"(")(?:-?0+(\\*")|(-?)0+(\d))"#).unwrap());
    ZEROS.replace_all(&NOISE.replace_all(&format!("{command:?}"), ""), "$1$3$4$2").into()
}

fn with_trees_for_text(mut command: Command) -> Command {
    match &mut command {
        Command::Prepare { text, .. } => *text = format!("{:?}", lg_syntax::parse(text).unwrap()),
        Command::Define(definition) => define::print_written(definition),
        _ => {}
    }
    command
}

fn follows_time_word(text: &str, position: u32) -> bool {
    static BEFORE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?is)(extract|^(set|alter)\b.*time[\Wé]+zone)[\Wé]*$").unwrap());
    BEFORE.is_match(&String::from_iter(text.chars().take(position as usize - 1)))
}

fn compare(text: &str) -> Result<Agreement, String> {
    static AT_PARAMETER: LazyLock<Regex> = LazyLock::new(|| Regex::new(r#"near "\$\d"#).unwrap());
    static ZONE_BY_INTERVAL: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?i)zone[\Wé]+interval").unwrap());
    let theirs = postgres::parse(text);
    if theirs.as_ref().is_ok_and(|statements| statements.len() != 1) {
        let (ours, theirs) = (lg_syntax::statements(text).count(), theirs.unwrap().len());
        return if ours == theirs {
            Ok(Agreement::SameTree)
        } else {
            Err(format!("{ours} statements, not {theirs}"))
        };
    }
    match (lg_syntax::parse(text), theirs) {
        // We work out the zone that an interval stands for.
        (Ok(Command::Set { .. }), Ok(_)) if ZONE_BY_INTERVAL.is_match(text) => Ok(Agreement::Unjudged),
        (Ok(ours), Ok(mut theirs)) => {
            let theirs =
                theirs.remove(0).read(command::command).map_err(|part| format!("we ignore {part}"))?;
            let (ours, theirs) = (printed(&with_trees_for_text(ours)), printed(&theirs));
            if ours == theirs {
                Ok(Agreement::SameTree)
            } else {
                Err(format!("ours:   {ours}\ntheirs: {theirs}"))
            }
        }
        // We take any unreserved keyword for a zone or a field, and then find that none has that name.
        (Ok(_), Err((_, position))) if follows_time_word(text, position) => Ok(Agreement::Unjudged),
        // 0.1.0 could make such a role, so it must be possible to name it. Making one is refused later.
        (Ok(Command::Admin(Admin::DropRoles { .. } | Admin::AlterRole { .. })), Err((message, _)))
            if message == "role name \"none\" is reserved" =>
        {
            Ok(Agreement::Unjudged)
        }
        (Ok(_), Err((message, _))) => Err(format!("we accept it: {message}")),
        (Err(ours), Ok(_)) => match ours.state {
            SqlState::FEATURE_NOT_SUPPORTED => Ok(Agreement::Refused),
            _ if AT_PARAMETER.is_match(&ours.message) => Ok(Agreement::Unjudged),
            SqlState::SYNTAX_ERROR if !LATER_MISTAKES.iter().any(|cause| ours.message.contains(cause)) => {
                Err(format!("we reject it: {ours}"))
            }
            _ => Ok(Agreement::EarlyError),
        },
        (Err(ours), Err((message, position))) => Ok(match ours.position {
            Some(own)
                if own.get() == position || ours.message == message && message.ends_with("end of input") =>
            {
                Agreement::SameMistake
            }
            None if ours.state == SqlState::SYNTAX_ERROR && !ours.message.contains("multiple commands") => {
                return Err(format!("no position: {ours}"));
            }
            _ => Agreement::OtherMistake,
        }),
    }
}

#[derive(Default)]
struct Tally {
    agreements: BTreeMap<Agreement, usize>,
    faults: Vec<(String, String)>,
}

impl Tally {
    fn add(&mut self, text: &str) {
        match compare(text) {
            Ok(agreement) => *self.agreements.entry(agreement).or_default() += 1,
            Err(fault) => self.faults.push((text.into(), fault)),
        }
    }

    /// Fails with the shortest faults. Otherwise gives the share that each kind of agreement has.
    fn shares(mut self) -> impl Fn(Agreement) -> f64 {
        println!("{:?}", self.agreements);
        self.faults.sort_by_key(|(text, _)| text.len());
        let shown = self.faults.iter().take(25).map(|(text, fault)| format!("\n{text:?}\n{fault}\n"));
        assert!(self.faults.is_empty(), "{} differ:\n{}", self.faults.len(), shown.collect::<String>());
        let total: usize = self.agreements.values().sum();
        move |agreement| *self.agreements.get(&agreement).unwrap_or(&0) as f64 / total as f64
    }
}

fn seeded(text: impl Fn(&Generator, &mut Rng) -> String) -> impl Fn(Agreement) -> f64 {
    let (generator, mut tally) = (Generator::new(), Tally::default());
    let seeds = std::env::var("SEEDS").map_or(50_000, |count| count.parse().unwrap());
    (0..seeds).for_each(|seed| tally.add(&text(&generator, &mut Rng::with_seed(seed))));
    tally.shares()
}

#[test]
fn what_we_run_has_the_same_tree() {
    let share = seeded(|generator, rng| spell(&generator.draw("statement", rng), false, rng));
    assert!(
        share(Agreement::SameTree) > 0.8 && share(Agreement::Refused) + share(Agreement::Unjudged) == 0.0
    );
}

#[test]
fn what_we_lack_is_refused() {
    let share = seeded(|generator, rng| spell(&generator.draw("lacking", rng), false, rng));
    assert!(share(Agreement::Refused) > 0.9 && share(Agreement::SameTree) == 0.0);
}

#[test]
fn damaged_statements_fail_or_have_the_same_tree() {
    let share = seeded(|generator, rng| {
        let mut tokens = generator.draw(if rng.u8(..10) == 0 { "lacking" } else { "statement" }, rng);
        (0..rng.u8(1..3)).for_each(|_| generator.damage(&mut tokens, rng));
        spell(&tokens, false, rng)
    });
    assert!(
        share(Agreement::SameTree) > 0.05
            && share(Agreement::SameMistake) > 10.0 * share(Agreement::OtherMistake)
    );
}

#[test]
fn each_keyword_is_a_name_in_the_same_places() {
    let places = [
        "SELECT _",
        "SELECT _ (1)",
        "SELECT _ 'a'",
        "SELECT 1 _",
        "SELECT 1 AS _",
        "SELECT a._",
        "SELECT _.a",
        "SELECT 1::_",
        "SELECT f(_ => 1)",
        "SELECT FROM _",
        "SELECT FROM a _",
        "SELECT FROM _ ()",
        "UPDATE a _ SET b = 1",
        "CREATE TABLE _ (_ int)",
        "ALTER TABLE a ADD _ int",
        "ALTER TABLE a DROP _",
        "CREATE INDEX ON a (_)",
        "CREATE _ a",
        "DROP _ a",
        "_ a",
        "SET _ = 1",
        "SET a = _",
        "SHOW _",
        "FETCH _",
        "DROP ROLE _",
        "GRANT _ TO a",
        "GRANT SELECT ON _ TO a",
    ];
    let mut tally = Tally::default();
    for keyword in postgres::keywords() {
        places.iter().for_each(|place| tally.add(&place.replace('_', &keyword)));
    }
    assert!(tally.shares()(Agreement::SameTree) > 0.5);
}

#[test]
fn tokens_that_touch_are_cut_alike() {
    let share = seeded(|generator, rng| spell(&generator.draw("statement", rng), true, rng));
    assert!(share(Agreement::SameTree) > 0.1);
    let share = seeded(|_, rng| {
        const PIECES: &str =
            r#"' ' '' " \ \ e E u U & $ $a$ 0 1 9 x b o _ . + - -- /* */ < > = ! ~ : * d800 dc00 00e9 é n ;"#;
        let pieces = Vec::from_iter(PIECES.split(' ').chain([" ", "\n"]));
        (0..rng.u8(1..9)).fold("SELECT ".to_owned(), |text, _| text + rng.choice(&pieces).unwrap())
    });
    assert!(share(Agreement::SameTree) > 0.05);
}

#[test]
#[ignore = "needs SCRIPTS"]
fn scripts_and_damaged_copies_of_them_are_read_alike() {
    let (generator, mut tally, rng) = (Generator::new(), Tally::default(), &mut Rng::with_seed(0));
    for file in std::fs::read_dir(std::env::var("SCRIPTS").unwrap()).unwrap() {
        let script = String::from_utf8_lossy(&std::fs::read(file.unwrap().path()).unwrap()).into_owned();
        for statement in script.split(";\n").filter_map(|part| lg_syntax::statements(part).last()) {
            tally.add(statement);
            let mut tokens = Vec::from_iter(statement.split_whitespace());
            generator.damage(&mut tokens, rng);
            tally.add(&tokens.join(" "));
        }
    }
    assert!(tally.shares()(Agreement::SameTree) > 0.0);
}
