/** Functions of whole columns: a loop on primitives where there is one, and otherwise the boxed body for each row. */
package io.tidewater.executor.kernel;
