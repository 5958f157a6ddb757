package io.tidewater.companion.schema;

import static io.tidewater.pgsql.lexer.Quoting.identifier;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidewater.dialect.Actor;
import io.tidewater.dialect.Catalog;
import io.tidewater.dialect.collation.Collation;
import io.tidewater.pgsql.PgException;
import io.tidewater.pgsql.SqlState;
import io.tidewater.pgsql.lexer.Quoting;
import io.tidewater.pgsql.lexer.Token;
import io.tidewater.table.schema.Equipment;
import io.tidewater.table.schema.SourceRoutine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of the source's schema that a statement can reach. Any word counts as a name, also in the bodies of the
 * functions that words name. So its size depends on those texts, and not on the source.
 *
 * <p>A word may well mean something else. So an object that may not be used refuses nothing by itself: a stand-in takes
 * its name, and PostgreSQL fails if it comes to use that.
 */
public final class Excerpt {
    /** These run the queries that their arguments spell. */
    private static final Pattern RUNS_ARGUMENTS = Pattern.compile("crosstab[234]?|ts_stat");

    /** The last argument of these is the name of a type. */
    private static final Pattern NAMES_TYPE = Pattern.compile("pg_input_(is_valid|error_info)");

    /** Keywords such as IN, BETWEEN and LIKE stand for these. */
    private static final List<String> IMPLIED_ROUTINES =
            List.of(SourceRoutine.CAST, "=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*", "~", "!~");

    /** Functions through which a statement can name a configuration or a dictionary. */
    private static final Pattern SEARCHES_TEXT =
            Pattern.compile("(jsonb?_)?to_tsvector|(plain|phrase|websearch_)?to_tsquery|ts_(headline|lexize)");

    /** These can make characters that no row and no text holds. */
    private static final Pattern MAKES_CHARACTERS =
            Pattern.compile("chr|unistr|convert_from|normalize|pgp_(sym|pub)_decrypt");

    private static final Set<SqlState> OF_STAND_INS = Set.of(
            SqlState.INSUFFICIENT_PRIVILEGE,
            SqlState.WRONG_OBJECT_TYPE,
            SqlState.UNDEFINED_FUNCTION,
            SqlState.UNDEFINED_OBJECT);

    private static final Set<SqlState> OF_WRONG_TYPES = Set.of(
            SqlState.DATATYPE_MISMATCH,
            SqlState.UNDEFINED_FUNCTION,
            SqlState.UNDEFINED_COLUMN,
            SqlState.CANNOT_COERCE,
            SqlState.WRONG_OBJECT_TYPE);

    final SourceSchema source;
    final TypeDeclarations types = new TypeDeclarations(this);
    final CollationDeclarations collations;
    final Equipment equipment;
    final DomainColumns domains = new DomainColumns();
    final ScanOrder order = new ScanOrder();

    private final RelationDeclarations relations;
    private final FunctionDeclarations functions = new FunctionDeclarations(this);
    private final Set<String> brought;
    private final Set<ObjectName> bound;
    private final Set<ObjectName> names = new HashSet<>();
    private final Map<ObjectName, Declaration> declarations = new LinkedHashMap<>();
    private final Map<String, PgException> refusals = new LinkedHashMap<>();
    private final List<SqlText> texts = new ArrayList<>();
    private final Map<List<String>, Catalog> catalogs = new HashMap<>();
    private final Set<String> words = new HashSet<>();

    /** For each type that a word may name, the one that the source finds by that word. */
    private final Multimap<ObjectName, ObjectName> firstOnPath = HashMultimap.create();

    /**
     * @param brought the types, operators and casts of the companion's extensions
     * @param equipment the companion's
     * @param collationVersion of the companion's default collation
     * @param pushesConditions whether the mirror is asked to test simple ones
     * @param bound what it may reach through temporary objects
     * @throws Declined if the statement might mean something else in the companion
     */
    public Excerpt(
            SourceSchema source,
            Set<String> brought,
            Equipment equipment,
            String collationVersion,
            boolean pushesConditions,
            SqlText statement,
            Set<ObjectName> bound) {
        this.source = source;
        this.brought = brought;
        this.bound = bound;
        this.equipment = equipment;
        relations = new RelationDeclarations(this, pushesConditions);
        collations = new CollationDeclarations(source.catalog().collations(), collationVersion);
        read(statement, source.catalog());
        for (ObjectName name : bound) {
            if (name.kind() != ObjectName.Space.COLLATION && need(name, new HashSet<>())) {
                functions.readBodies(name, source.catalog());
            }
        }
        hideTypes();
        firstOnPath.forEach(this::checkNamesake);
        relations.check(texts);
        domains.check(texts);
        functions.check();
        checkRoutines();
        types.checkColumnsOf(statement);
        checkModelsOf(statement);
        if (searchesText()) {
            textSearchMakers().forEach(this::requireAsAtSource);
        }
        if (!partlyProven().isEmpty()) {
            texts.forEach(Excerpt::checkCharacters);
        }
    }

    /** Whether it calls a function of text search. The operator {@code @@} may use the default configuration too. */
    public boolean searchesText() {
        return words.stream().anyMatch(SEARCHES_TEXT.asMatchPredicate());
    }

    private Stream<String> textSearchMakers() {
        return hasWord("ts_lexize")
                ? Stream.concat(Stream.of(Equipment.BUILT_IN), source.blueprint().extensions().keySet().stream())
                : Stream.of(Equipment.BUILT_IN);
    }

    /** @param extension or {@link Equipment#BUILT_IN} */
    public boolean isAsAtSource(String extension) {
        return Equipment.of(source.database()).isMatchedBy(equipment, extension);
    }

    void requireAsAtSource(String extension) {
        if (Equipment.of(source.database()).hidesFilesOf(extension, equipment)) {
            throw new Declined(
                    "capture's role may not read the source's files of stop words and rules, which may have been edited");
        } else if (!isAsAtSource(extension)) {
            throw new Declined(
                    extension.equals(Equipment.BUILT_IN)
                            ? "the source has altered or hidden a built-in configuration or dictionary of text search, or has other stop words"
                            : "the source's extension %s has another version, dictionary or file of rules"
                                    .formatted(extension));
        }
    }

    /** {@code LIKE} would copy a stand-in, or a view that has no defaults, constraints or indexes. */
    private void checkModelsOf(SqlText statement) {
        statement
                .words()
                .filter(index -> statement.isKeyword(index, "like")
                        && (statement.at(index - 1).isSymbol("(")
                                || statement.at(index - 1).isSymbol(",")))
                .map(index -> index + (statement.at(index + 2).isSymbol(".") ? 3 : 1))
                .filter(model -> hasRelation(statement.at(model).text()))
                .forEach(model -> {
                    String name = statement
                                    .qualifier(model)
                                    .map(schema -> identifier(schema) + ".")
                                    .orElse("")
                            + identifier(statement.at(model).text());
                    source.describe().accept("SELECT 1 FROM " + name);
                    if (statement.words().anyMatch(index -> statement.isKeyword(index, "including"))) {
                        throw new Declined("it lacks the defaults, constraints and indexes of " + name);
                    }
                });
    }

    private static void checkCharacters(SqlText text) {
        text.words().filter(text::isCall).forEach(index -> {
            String name = text.at(index).text();
            boolean isAscii = text.at(index + 2).text().matches("\\d\\d?")
                    && text.at(index + 3).isSymbol(")");
            if (MAKES_CHARACTERS.matcher(name).matches() && !isAscii) {
                throw new Declined(
                        "its libc is not the source's, and %s may make a character that the two treat differently"
                                .formatted(name));
            }
        });
    }

    /** Whether its answer may depend on the {@link ScanOrder}. */
    public boolean addsUp() {
        return texts.stream().anyMatch(ScanOrder::mattersTo);
    }

    /**
     * What to ask the mirror for a scan. A table that only feeds functions which add up other rows is not sorted, so that a LIMIT still stops its scan.
     *
     * @param viewsAddUp whether a temporary view that the statement reads may do so
     */
    public String inOrder(String scan, boolean viewsAddUp) {
        if (!viewsAddUp && !addsUp()) {
            return scan;
        }
        SqlText text = SqlText.of(scan);
        ObjectName relation = ScanOrder.relationOf(text);
        if (!viewsAddUp && !ScanOrder.mattersTo(texts.getFirst()) && !definitionsMention(relation.name())) {
            return scan;
        }
        return order.sorted(text, isScannedOnce(relation) ? _ -> false : this::hasWord);
    }

    /** Whether no other scan can ask for other columns of it. */
    private boolean isScannedOnce(ObjectName relation) {
        SqlText statement = texts.getFirst();
        long uses = statement
                .words()
                .filter(index -> statement.at(index).text().equals(relation.name())
                        && !statement.at(index + 1).isSymbol("."))
                .count();
        return uses == 1
                && !bound.contains(relation)
                && !definitionsMention(relation.name())
                && !hasWord("materialized");
    }

    /** Those of the statement and of all that it may call or compute. */
    public Stream<Token> tokens() {
        return texts.stream().flatMap(text -> text.tokens().stream());
    }

    /** Whether it may call a function that declares variables. */
    public boolean hasVariables() {
        return definitionsMention("declare");
    }

    public String searchPath() {
        return searchPath(source.catalog());
    }

    /** As SET takes it. An empty name finds nothing. */
    public static String searchPath(Catalog catalog) {
        return Stream.concat(
                        catalog.searchedSchemas().stream()
                                .filter(schema -> !identifier(schema).equals(ObjectName.OWN_SCHEMA)),
                        Stream.of(""))
                .map(Quoting::literal)
                .collect(joining(", "));
    }

    /** All that it has looked up. One without a declaration must mean nothing. */
    public Set<ObjectName> names() {
        return names;
    }

    /** Each comes after those that it needs. */
    public Map<ObjectName, Declaration> declarations() {
        return declarations;
    }

    /** Whether only a stand-in without columns has that relation's name. */
    boolean isUnreadable(ObjectName name) {
        return relations.isUnreadable(name);
    }

    public boolean hasRelation(String name) {
        return relations.has(name);
    }

    /** Whether one of these is a word of some text, or the type of a column. */
    public boolean mentions(String... any) {
        return Arrays.stream(any).anyMatch(word -> words.contains(word) || types.usesBuiltIn(word));
    }

    /** Whether a view or function of the source has this word. */
    public boolean definitionsMention(String word) {
        return texts.stream()
                .skip(1)
                .anyMatch(text ->
                        text.words().anyMatch(index -> text.at(index).text().equals(word)));
    }

    boolean hasWord(String word) {
        return words.contains(word);
    }

    /** The collations under which the companion is known to treat only some characters as the source does. */
    public Set<Collation> partlyProven() {
        return collations.partlyProven();
    }

    /** The reason behind an error that PostgreSQL has raised over a stand-in. */
    public Optional<PgException> refusalBehind(PgException error) {
        Optional<PgException> lackedType = relations.namedUnusableColumn().or(functions::refusedForType);
        if (error.state() == SqlState.GROUPING_ERROR) {
            return functions.refusedAggregate();
        } else if (OF_WRONG_TYPES.contains(error.state()) && lackedType.isPresent()) {
            return lackedType;
        }
        return refusals.entrySet().stream()
                .filter(refusal -> OF_STAND_INS.contains(error.state())
                        && Pattern.compile("(?<!\\w)" + Pattern.quote(refusal.getKey()) + "(?!\\w)")
                                .matcher(error.getMessage())
                                .find())
                .map(Map.Entry::getValue)
                .map(refusal -> refusal.state() == SqlState.INSUFFICIENT_PRIVILEGE
                                && error.getMessage().endsWith(FunctionText.BESIDE_HANDLER)
                        ? new PgException(
                                SqlState.FEATURE_NOT_SUPPORTED,
                                "a function cannot catch this error here: " + refusal.getMessage())
                        : refusal)
                .findFirst();
    }

    void refuse(ObjectName name, PgException reason) {
        refusals.putIfAbsent(name.name(), reason);
    }

    /** Declares whatever a text may name under a catalog's search path, and returns those names. */
    @CanIgnoreReturnValue
    Set<ObjectName> read(SqlText text, Catalog under) {
        texts.add(text);
        catalogs.putIfAbsent(under.searchedSchemas(), under);
        checkBuiltIns(text);
        Set<ObjectName> found = new HashSet<>();
        List<String> path = under.searchedSchemas();
        text.words().forEach(index -> {
            String word = text.at(index).text();
            words.add(word);
            Optional<String> qualifier = text.qualifier(index);
            for (String schema : qualifier.map(List::of).orElse(path)) {
                ObjectName type = ObjectName.type(schema, word);
                if (need(type, found) && qualifier.isEmpty() && types.has(type)) {
                    under.schemaOfType(word).ifPresent(first -> firstOnPath.put(type, ObjectName.type(first, word)));
                }
                if (relations.isOwnView(type)
                        && qualifier.isEmpty()
                        && !text.at(index + 1).isSymbol(".")) {
                    var _ = under.relation(null, word); // Throws if it would hide a relation of the source.
                }
            }
            // A function of a row can be called as if it were a column.
            if (text.isCall(index) || text.at(index - 1).isSymbol(".")) {
                Stream.concat(qualifier.stream(), Stream.concat(Stream.of("pg_catalog"), path.stream()))
                        .forEach(schema -> {
                            var name = new ObjectName(ObjectName.Space.FUNCTION, schema, word);
                            if (need(name, found)) {
                                functions.readBodies(name, under);
                            }
                        });
            }
            if (text.isKeyword(index - (qualifier.isPresent() ? 3 : 1), "collate")
                    && !text.at(index + 1).isSymbol(".")) {
                need(collations.named(qualifier.orElse(null), word), found);
            }
            if (text.isCall(index) && RUNS_ARGUMENTS.matcher(word).matches()) {
                readArguments(text, index, under);
            } else if (text.isCall(index) && NAMES_TYPE.matcher(word).matches()) {
                readTypeName(text, index, under);
            }
        });
        return found;
    }

    private void checkBuiltIns(SqlText text) {
        IntStream.range(0, text.tokens().size())
                .filter(index -> text.at(index).kind() == Token.Kind.SYMBOL
                        || text.isCall(index)
                        || text.at(index - 1).isSymbol("."))
                .forEach(index -> source.catalog().requireBuiltIn(text.at(index).text(), Actor.SESSION));
    }

    /** The same for the body of a function of the source. */
    Set<ObjectName> readBody(SqlText body, Catalog under) {
        Set<ObjectName> found = read(body, under);
        for (ObjectName name : found) {
            if (relations.isOwnView(name)) {
                throw new Declined("a function of the source names the mirror's own view " + name.sql());
            } else if (!name.schema().equals("pg_catalog")) {
                under.requireOfSameSource(name.schema(), name.name());
            }
        }
        return found;
    }

    private void readArguments(SqlText text, int call, Catalog under) {
        for (int index = call + 2; !text.at(index).isSymbol(")"); index++) {
            if (text.at(index).kind() == Token.Kind.STRING) {
                SqlText query = SqlText.of(text.at(index).text());
                ClosedNames.check(query);
                read(query, under);
            } else if (!text.at(index).isSymbol(",")) {
                throw new Declined("the arguments of %s are not plain strings"
                        .formatted(text.at(call).text()));
            }
        }
    }

    private void readTypeName(SqlText text, int call, Catalog under) {
        int end = call + 2;
        for (int depth = 0;
                end < text.tokens().size() && (depth > 0 || !text.at(end).isSymbol(")"));
                end++) {
            depth += text.at(end).isSymbol("(") ? 1 : text.at(end).isSymbol(")") ? -1 : 0;
        }
        // The source prints a stored constant with its type.
        int name = end - (text.at(end - 2).isSymbol("::") ? 3 : 1);
        if (text.at(name).kind() != Token.Kind.STRING || !text.at(name - 1).isSymbol(",")) {
            throw new Declined("the type for %s is not a plain string"
                    .formatted(text.at(call).text()));
        }
        SqlText type = SqlText.of(text.at(name).text());
        ClosedNames.check(type);
        read(type, under);
    }

    /** Declares a name unless that is done, and adds it to the needs. False if it means nothing. */
    @CanIgnoreReturnValue
    boolean need(ObjectName name, Set<ObjectName> needs) {
        if (names.add(name)) {
            Optional<Declaration> declaration = switch (name.kind()) {
                case TYPE ->
                    name.schema().equals("pg_catalog")
                            ? Optional.empty()
                            : relations.of(name).or(() -> types.of(name));
                case FUNCTION -> functions.of(name);
                case COLLATION -> collations.of(name);
            };
            declaration.ifPresent(it -> declarations.put(name, it));
        }
        boolean exists = declarations.containsKey(name);
        if (exists) {
            needs.add(name);
        }
        return exists;
    }

    /** An enum's labels tell of its tables. So naming a type is not enough: the user must have been shown it, or something that has it. */
    private void hideTypes() {
        Set<ObjectName> needed = new HashSet<>(functions.namedByBodies());
        for (ObjectName name : List.copyOf(declarations.keySet()).reversed()) {
            if (!needed.contains(name) && types.isHidden(name)) {
                declarations.remove(name);
            } else {
                needed.addAll(requireNonNull(declarations.get(name)).needs());
            }
        }
    }

    /** Without the first type of a name, the companion would quietly take one from later on the search path. */
    private void checkNamesake(ObjectName type, ObjectName first) {
        if (exists(type) && !exists(first)) {
            throw new Declined("it lacks the type %s, which hides %s".formatted(first.sql(), type.sql()));
        }
    }

    boolean isBrought(ObjectName type) {
        return brought.contains(type.schema() + "." + type.name());
    }

    /** The companion lacks the source's own operators and casts, and might quietly choose others. */
    private void checkRoutines() {
        Stream<String> symbols =
                tokens().filter(token -> token.kind() == Token.Kind.SYMBOL).map(Token::text);
        Stream.concat(IMPLIED_ROUTINES.stream(), symbols).distinct().forEach(name -> {
            for (SourceRoutine routine : catalogs.values().stream()
                    .flatMap(catalog -> catalog.routines(name).stream())
                    .toList()) {
                String operands = routine.parameters().stream()
                        .map(type -> type.schema() + "." + type.name() + (type.array() ? "[]" : ""))
                        .collect(joining(" "));
                if (!brought.contains(name + " " + operands)
                        && routine.parameters().stream()
                                .allMatch(type -> exists(ObjectName.type(type.schema(), type.name())))) {
                    throw new Declined(
                            "the source has its own %s for %s".formatted(name, operands.replace(" ", " and ")));
                }
            }
        });
    }

    private boolean exists(ObjectName type) {
        return type.schema().equals("pg_catalog") || isBrought(type) || declarations.containsKey(type);
    }
}
