package io.tidewater.dialect.shape;

import io.tidewater.dialect.plan.Call;
import io.tidewater.dialect.plan.Expr;
import io.tidewater.dialect.plan.Slot;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes out what a shape keeps. Two processes of one release keep the same totals of the same tables if the texts are equal. */
public final class ShapeText {
    private final List<Slot> slots;

    private ShapeText(Shape shape) {
        slots = shape.tables().stream()
                .flatMap(table -> table.scan().slots().stream())
                .toList();
    }

    /** @param shape with nothing left to pin */
    public static String of(Shape shape, Shape.Totals totals) {
        var text = new ShapeText(shape);
        return List.of(
                        shape.tables().stream().map(text::table).toList(),
                        text.all(shape.where()),
                        text.all(shape.keys().stream().map(Shape.Key::value).toList()),
                        shape.window().map(window -> text.one(window.value())),
                        text.all(totals.groups()),
                        totals.totals().stream().map(text::total).toList())
                .toString();
    }

    private String table(Shape.Table table) {
        return table.scan().slots().stream()
                        .map(slot -> table.scan().column(slot).id())
                        .toList()
                + all(table.filter())
                + all(table.keyFrom())
                + table.outer().map(this::all);
    }

    private String total(Shape.Total total) {
        return total.fold()
                + all(List.of(total.argument(), total.filter()))
                + total.slot().type();
    }

    private String all(List<? extends Expr> values) {
        return values.stream().map(this::one).collect(Collectors.joining(",", "(", ")"));
    }

    private String one(Expr value) {
        String head = switch (value) {
            case Slot slot -> "$" + slots.indexOf(slot);
            case Call call -> call.operation().name();
            case Expr.Constant constant -> literal(constant.constant());
            default -> value.getClass().getSimpleName();
        };
        return head + all(value.children()) + value.type();
    }

    private static String literal(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case List<?> elements ->
                elements.stream().map(ShapeText::literal).toList().toString();
            default -> value.toString().length() + "'" + value;
        };
    }
}
