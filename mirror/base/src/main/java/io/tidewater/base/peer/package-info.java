/** The other query nodes as one of them sees them: which serve, how well they answer, and calls that give them work. */
package io.tidewater.base.peer;
