//! `EXPLAIN`: a program's stages and then its body, each from the top down.

use std::time::Instant;

use lg_types::Result;
use lg_value::Value;

use super::{Arguments, Count, Execution, Output};
use crate::program::{Body, Lookup, Program, Source, StageResult};
use crate::session::Session;

impl Session {
    pub async fn explain(
        &mut self,
        program: &Program,
        analyze: bool,
        arguments: &Arguments,
    ) -> Result<Output> {
        let pipeline = program.body.source();
        let all_in_engine = matches!(
            (&program.stages[..], &program.body, &pipeline.source),
            ([], Body::Select(_), Source::Query(_))
        ) && pipeline.steps.is_empty();
        let (mut execution, mut lines) = (self.execution(arguments), Vec::new());
        for stage in &program.stages {
            lines.push("Run first".to_owned());
            lines.extend(
                self.describe(&stage.body, &execution, false).await?.iter().map(|line| format!("  {line}")),
            );
            if let StageResult::Shared(index) = stage.result {
                execution.results.given.insert(index, Default::default());
            }
        }
        lines.extend(self.describe(&program.body, &execution, analyze && all_in_engine).await?);
        if analyze && !all_in_engine {
            let started = Instant::now();
            let mut output = self.run(program, arguments).await?;
            self.drain(&mut output).await?;
            let rows = if let Count::Affected(rows) = output.count { rows } else { output.rows.len() as u64 };
            lines.push(format!(
                "Execution Time: {:.3} ms, {rows} rows",
                started.elapsed().as_secs_f64() * 1e3
            ));
        }
        Ok(Output::rows(
            "EXPLAIN",
            Count::None,
            lines.into_iter().map(|line| vec![Value::Text(line)]).collect(),
        ))
    }

    async fn describe(&mut self, body: &Body, execution: &Execution, analyze: bool) -> Result<Vec<String>> {
        let mut lines = Vec::from_iter(match body.write_command().zip(body.writing()) {
            Some((command, writing)) => {
                let at_owner = writing
                    .at_owner
                    .as_ref()
                    .map(|_| " (outside a transaction: one request to the row's owner)");
                Some(format!("{command} on {}{}", writing.stored.table.name, at_owner.unwrap_or_default()))
            }
            None => body.source().lock().map(|_| "Lease rows".to_owned()),
        });
        match &body.source().source {
            Source::Values(_) => lines.push("Result".into()),
            Source::Lookup(Lookup { stored, access, filter }) => {
                let table = &stored.table;
                let through = access.index.map_or(table.key_name(), |index| &table.indexes[index].name);
                let filtered = if filter.is_some() { ", then filter" } else { "" };
                lines.push(format!(
                    "Lookup on {} using {through}: {}{filtered}",
                    table.name,
                    access.reach().name()
                ));
            }
            Source::Query(part) => {
                let (query, seen) = self.plan_query(part, execution).await?;
                lines.extend(self.node.engine.explain(query, seen, analyze).await?);
            }
        }
        Ok(lines)
    }
}
