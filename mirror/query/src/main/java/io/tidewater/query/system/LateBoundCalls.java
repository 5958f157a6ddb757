package io.tidewater.query.system;

import io.tidewater.companion.schema.SqlText;
import io.tidewater.pgsql.settings.SettingValues;
import io.tidewater.table.access.SourceAccess;
import io.tidewater.table.schema.Attributes;
import io.tidewater.table.schema.SourceFunction;
import io.tidewater.table.schema.SourceServer;
import java.util.List;

/** The names under which the source looks for the functions that a quoted body calls, each time that it runs. */
final class LateBoundCalls {
    private LateBoundCalls() {}

    /** Any word before a parenthesis counts. */
    static List<QualifiedName> in(SourceFunction function, Attributes database, SourceAccess record) {
        List<String> searched = searchedBy(function, database, record);
        return function
                .body()
                .filter(SourceFunction.Body::quoted)
                .flatMap(body -> body.definition().query())
                .map(SqlText::of)
                .stream()
                .flatMap(text -> text.words()
                        .filter(text::isCall)
                        .boxed()
                        .flatMap(index -> text.qualifier(index).map(List::of).orElse(searched).stream()
                                .map(schema ->
                                        new QualifiedName(schema, text.at(index).text()))))
                .distinct()
                .toList();
    }

    /** A path that depends on the caller may have any schema. */
    private static List<String> searchedBy(SourceFunction function, Attributes database, SourceAccess record) {
        return function.sql()
                .map(sql -> sql.settings().get("search_path"))
                .map(path -> SettingValues.parseNames(path, SourceIdentifiers.rulesOf(SourceServer.of(database))))
                .filter(path -> !path.contains(SearchPath.USER))
                .orElseGet(() -> record.schemas().values().stream()
                        .map(SourceAccess.Schema::name)
                        .toList());
    }
}
