/** Gives expressions their types and meanings. */
package io.tidewater.dialect.analysis.expression;
